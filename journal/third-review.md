# The third review

2027-01-05

Independent reviews attacked `c5179cf`. They found no way past the access list, and no final block was lost in 2,948 faults. They did find the faults below.
The designs behind the fixes are in [best-effort-window.md](best-effort-window.md), [debts-and-runs.md](debts-and-runs.md),
[sharing-the-ledgers-port.md](sharing-the-ledgers-port.md) and [replicas-that-half-fail.md](replicas-that-half-fail.md).

| # | What was wrong, and the fix | Fixed in | Test that failed before |
|---|---|---|---|
| 1 | Newer best-effort programs could fill the window while they waited for the oldest. The oldest now have half of it to themselves, and the alert `OperatorStalled` reports a backlog with no running job. | `88c41bc` | `programs_that_wait_for_an_older_one_cannot_keep_it_out_of_the_window`, `every_final_handle_resolves_with_a_tiny_window_and_no_peer` |
| 2 | A manifest had to fit in one reply. It now comes in pages of 4,096, each checked alone against the root. | `4aa519b` | `a_batch_whose_manifest_exceeds_one_reply_is_copied` |
| 3 | Work stayed marked as copied after its checkpoint was reverted. A reorganization now clears that, and newly covered work is as urgent as what waits for it. | `d7ddda3` | `work_that_is_paid_for_after_its_checkpoint_was_reverted_goes_ahead` |
| 4 | A shortcut rested on a node of a newer block. A chain now ends there. | `f2acffe` | `a_shortcut_does_not_rest_on_a_block_that_is_newer_than_its_links` |
| 5 | A proof was sought only in a handle's first block. Batches now index their repeats. | `0182687` | `a_repeat_is_proved_by_its_own_batch_while_the_first_is_unfinished` |
| 6 | A pay cleared the whole debt, however small it was. It now repays only the share that it is known to cover, and every change of terms names the version that it was checked against. | `dcfa6a0`, `ead0df3` | `test_aPaySmallerThanTheDebtIsNotNegativeAndErasesNothing`, `of_two_changes_that_are_started_together_and_fit_only_apart_one_takes_effect` |
| 7 | A later run silently ended a half-paid one. The contract now pays no other run until that one is finished or abandoned, and the page preselects nothing for a file that was paid before. | `dcfa6a0` | `a_half_paid_run_must_be_finished_or_abandoned_and_is_not_paid_twice_unasked` |
| 8 | Only the treasury after a run was shown, and a reference could take two amounts. The present treasury is now shown, and the contract takes each reference once. | `dcfa6a0` | `the_employer_sees_a_deposit_at_once_and_a_reference_takes_one_amount` |
| 9 | Dismissing and rehiring showed a debt at no cost. Nobody who still owes can now be hired. An employer can still learn an advance by paying one worker alone, and the documents and the worker's page now say so. | `dcfa6a0`, `7a6c672` | `test_anEmployerCannotReadADebtByDismissingAndThenCollectIt` |
| 10 | `revoke` sent nothing when no grant had landed. It is now always sent, and a grant names how often its reader was revoked, so an older one reverts. | `dcfa6a0` | `a_grant_that_is_held_up_does_not_outlive_a_revocation` |
| 11 | The ledger's own first-come budget ran out before its server could cut off the hog. That budget is gone, and a connection gets 256 streams. | `29a553a`, `59d55ce` | `one_connection_full_of_silent_streams_keeps_nobody_out_even_at_its_own_address` |
| 12 | All calls shared one queue. A call now gets a short first try, long calls queue apart, and addresses take turns. | `32d0e1f`, `59d55ce` | `a_short_call_does_not_wait_for_calls_that_loop` |
| 13 | A leader with a hung disk went on sending heartbeats. It now hands over when a block is 2 s late, and no replica says that it is ready while blocks have stopped. | `c81b0dc` | `a_leader_whose_disk_hangs_hands_over_and_says_that_it_is_not_ready` |
| 14 | A rejoining replica asked for the longest log only once. It now asks again, and never settles for less than another had applied. | `06c1be3` | `replicas_do_not_wait_for_an_uncommitted_entry_that_was_wiped` |
| 15 | Followers kept transactions that the leader had dropped. A follower's copy is now a lease, which each block must renew. | `610c36f` | `a_transaction_that_was_dropped_and_refused_does_not_land_after_a_failover` |
| 16 | An idle replica woke itself in a loop. A kill during the first start left half an index. A leader that could not hear went on sending. With real packet drops, failovers over 3 s fell from 6 of 8 to 0 of 20. | `366cb7f`, `77831a0`, `eca470d` | `idle_replicas_leave_the_processor_alone`, `a_node_that_is_killed_while_it_creates_its_index_starts_again`, `a_leader_that_hears_nothing_sends_nothing_more_and_is_replaced` |
| 17 | No test noticed a replica that forgot the highest vote, or acknowledged before it wrote. Both are now planted bugs, and each fails its test. | `3bc9cd4`, `503b7f8` | `a_wiped_replica_does_not_follow_a_leader_that_it_had_helped_to_depose`, `no_block_is_shown_until_a_follower_has_written_it` |
| 18 | Weakened tests are restored; the next table has each. The system had to change for the first. | `def12b4` | `a_sum_is_not_put_back_for_terms_that_its_own_block_asks_for_too` |
| 19 | The threat model now says what 2^88 hashes would buy: the use, and so the plaintext, of handles chosen beforehand. A wider hash needs a second slot, which would take a first payment over its limit of gas. The header of `Decryption.sol` describes direct reads. | `80f6ea0` | None, since only documents and comments changed. |

## The tests of finding 18

Most of these held a system that was right, so they were not seen to fail before.

| What had been weakened | Restored in | Test |
|---|---|---|
| The observer of finality allowed a block of slack. | `f3d2590` | `a_replica_that_has_gone_is_credited_only_with_blocks_that_another_has_logged` |
| The noise stopped at status 401. | `3bc9cd4` | `noise_from_one_who_knows_the_secret_is_refused_and_the_replicas_go_on` |
| The test of a replica that is wiped during a reorganization raced. | `3bc9cd4` | `a_wiped_replica_does_not_take_an_unwritten_forks_ancestor_for_the_head` |
| Nothing showed that the meter of request gas is above zero. | `acb22af` | `the_meter_finds_the_gas_of_our_requests_on_the_ledger_and_of_nobody_elses` |
| A full key node served a ready request only if its id was low. | `a7a6285`, `33b9eb7` | `a_pool_full_of_unfinished_requests_does_not_hold_up_a_ready_one` |
| A reader's allowance was tested only together with another limit. | `ac44a99` | `a_reader_that_asks_too_often_is_told_so_and_served_later` |
| The test of crowding over real HTTP had been deleted. | `892ae0d` | `a_callers_queue_stands_in_nobody_elses_way` |
| A restarted replica was given both peers. **Not restored.** | `270f938` | `a_restarted_replica_and_one_other_are_no_majority_while_the_third_is_silent` |

The test of crowding is as strict as it was for a caller with a seat. A stranger now waits for the one call that another stranger has begun, and for none in its queue, because all strangers share an account.

The last must not be restored. A replica with an old disk looks exactly like one that was merely down, and if it goes on with one other replica, the chain can fork. The planted bug
`replica-asks-only-one` does what the old test required, and forks. The price is that with one replica dead, a restart of another stops blocks until the dead one's seat is filled.

## Others of the same kind, also fixed

- An operator's store never opened again after a kill at its first start (`0f15154`).
- Finding 5 also occurred between two best-effort batches, and finding 3's payslip still took 61 s with a paid program in between.
- Higher rates under a debt, a rehire at a low salary and a limit above the net salary all led to finding 6.
- `advance --reference` had the fault of finding 8, and grants to a tax authority that of finding 10.
- The ledger's budgets for WebSockets and for batch replies were first come, first served. One connection could also take all places of any other node's server, and now gets 1,024.

## The independent checks

Someone who wrote none of the fixes read every test that changed, and took out the fixes of 1, 3 to 5 and 12 to 17 to see their tests fail. That review found:

- **Finding 6 was still open.** Two commands started together, one lowering the salary and one raising the limit, each passed its check against the old terms. The net pay was again -$1,736.24.
  Our wrong guess had been that a check in the clients was enough, when nothing tied the transaction to the terms that were checked. `ead0df3` closes that.
- **Three changed tests were weaker.** The random history of debts passed with a contract that never repays, and two vectors no longer pinned a key with a reference (`94efdc1`, `b2a10b7`).
- **Three new tests were loose:** those of 11 and 12 passed without part of their mechanism, and that of a restarted replica played only an empty disk (`59d55ce`, `270f938`).

A second person checked that reviewer's changes, and a third checked the second's, with the three tests that came with the new read path ([checking-the-ported-tests.md](checking-the-ported-tests.md)).

## What remains

- The contract cannot compare. An employer who uses another client can still give a limit above the net salary, or misstate what a pay covers, and a net pay is then negative. The command line and the pages cannot.
- After a run has been abandoned, the guard against paying its workers twice is in the clients, and `--again` overrides it. Pay periods would put it in the contract.
- A stranger with many addresses gets many turns at the ledger, and one who shares a victim's address can still delay that victim's long calls.
- No test evaluates the alert of finding 1.
