# ledger-exit-codes: a ledger node never ended with code 3 or 7
**State:** fixed

**Found by.** An independent tester of the promises.

**How it showed.** `veilpay ledger` ended with 1 on a bad genesis file, a short secret, a seat out of range, bad TLS files, a folder in use or another chain's, so a service manager restarted it for ever.
So did a replica whose final blocks differed from the others', and its log had no alarm. A first start that was refused for its seat had also marked the empty folder as a replica's.

**Cause.** The ledger has options of its own, and none of the other roles' context, so [bad-table-exit-code](bad-table-exit-code.md) passed it by. Its errors had no kind.
And a replica that differed from any one other ended, without asking which of the two was the odd one.

**Fix.** Those mistakes carry `BadConfig`, and give 3. The options, but for the TLS files, are checked before the folder is touched.
A replica that starts ends only if it differs from all the others in the same way: with an alarm and 7 for final blocks, and with 3 for the genesis options or the number of replicas.
Otherwise it waits, as for a replica that is down, and logs why. Code 3 or 7 there would have kept a sound replica down after the odd one was put right.
A lone node that opens its folder again after a full disk never gives 3, since it may itself still hold the lock. That has no test.

A damaged folder, a `raft/` of another chain or version, and blocks that are found to differ only once the engine runs still give 1. They belong to [ends-with-code-1](ends-with-code-1.md).

**Cost.** The odd replica now halts only once it has heard from both others, and only if both contradict it. Until then it answers no client and takes no part, as before.

**Test.** These fail without the fix: `local::a_mistake_in_a_ledgers_options_ends_it_with_code_3`, and in `devnet/ledger/tests/node/replicas.rs`
`a_replica_that_differs_from_all_the_others_in_its_options_ends_as_badly_configured` and `a_replica_that_differs_from_only_one_other_waits_until_that_one_is_put_right`.
So does `a_replica_halts_rather_than_join_others_that_lost_its_final_blocks`, which gained an assertion that the error is an alarm. `an_alarm_that_a_node_returns_ends_it_with_code_7` holds the code.
The tester's script, run again, gave 3 for all eight mistakes, and 7 on ten restarts of ten, with the block log unchanged.

Replaced test: `nobody_can_order_a_reorganization_unless_a_control_port_is_asked_for_on_loopback` looks for the same word in the error with its causes, since the error now begins with "bad configuration".
The mutant `replica-asks-only-one` makes the same change to the new code.

**Attack.** An independent tester found a bug that the fix had caused. When two replicas answered at each other's URL for 5 s, the third, which was sound, ended with 3, and no block was sealed until a person started it.
A wrong seat says only who answers at a URL now, so a replica now always waits for that to pass. `a_replica_that_finds_the_others_at_each_others_urls_waits` fails without that. In the tester's script, run again twice, all three went on sealing. The tester confirmed that on d4fa82f, twice.

On 9cce68b it also got 3 for the eight mistakes and 7 on ten restarts of ten. In 31 rounds it stopped one to three replicas, and often brought one back empty, with another chain id, or with a list of four.
No sound replica ended, and no final block changed. The one with another chain id ended with 3, ten times of ten. The one with a list of four stays up, waiting for the fourth.

A second independent tester, on d4fa82f, killed all three and restarted them with two URLs swapped (twice), and with two URLs leading to one seat. None ended, and all sealed again once the URLs were right.

A third read the changed tests, and did not run them. The test of the control port wants the same word of the same call, now also among the error's causes. `a_replica_halts_rather_than_join_others_that_lost_its_final_blocks` keeps its assertions and gains one.
The mutant still applies, and still takes the word of the first replica that answers. None is weaker.

**Commits.** 75349ea, fd2d11b.
