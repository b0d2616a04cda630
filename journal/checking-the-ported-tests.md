# Checking the ported tests

2027-01-05

When reads moved from polls to streams, most of their tests had to change. An independent review, by someone who wrote neither the code nor the tests, read the tests that changed or went
between `c5179cf` and `e4ce8a9`, but for those that [the third review](third-review.md) had covered. It asked of each whether its behaviour is held as strictly as before.

**No test of safety is weaker.** Two tests were weaker by accident, and are repaired. Those listed under "Still weaker" hold less because the system now promises less, or because the protocol shows less.
The audit's one failure was the fault of its check, but [the replacement that was offered is weaker](auditing-the-promises.md), and was not merged.

The work was done by reading. No network was started, and the planted bugs were not run again. Only the two repaired tests were run, and the audit's check `final` on its two saved records.

## The restored tests of finding 18

| Test | Verdict |
|---|---|
| `a_pool_full_of_unfinished_requests…` | Stricter than its first version. It has the same 100 requests, 20 places and 50 ms, and now tries the lowest and the highest id, in a new pool and an old one. |
| `a_reader_that_asks_too_often…` in `e2e/delays.rs` | As it was before `9b1a434`, and it adds a second reader who must not be told to wait. |
| `a_callers_queue_stands_in_nobody_elses_way` | It is over real HTTP again, and as strict for a caller with a seat. **It is weaker for a stranger,** who now waits for the one piece of work that the hog has begun. That has been true of the system since `5a0d0be`, so no test can restore it. |

## Repaired

| Test | What was lost | The repair |
|---|---|---|
| The simulator's lull (`b4cf854`) | The old invariant was wrong. In seed 4684 a debt of credit falls by exactly 1,152 in every 3 s, and simply takes longer than the 15 s that were allowed. But its replacement passed a key node that gave back one limb in 3 s. | The debt must fall as fast as the slowest budget pays. Seeds 0 to 999 and 4,300 to 4,799 pass. The phase that the same commit added comes after the one in which that seed failed, so it hides nothing. |
| `testFuzz_everyAdvanceLeavesTheTreasuryExactlyOnce` (`ead0df3`) | It no longer scheduled a repayment after a change of rates. | It does so half of the time, as before. |

The reviewer made both repairs, so somebody else must check them.

## Restored

The review listed twelve groups as weaker. An independent test engineer then went through them, and restored these. Each test of a changed behaviour was seen to fail first.

| Test | What was lost | What holds now |
|---|---|---|
| `a_caller_hears_of_each_stage…`, and the two tests in which five key nodes deny a request | These took effect at the next review, which one key node could put 16 s away by refusing. | **The gateway was fixed** (`c7567b0`). They take at most 250 ms, however often up to four key nodes have refused. Only a repeated denial by five waits longer. |
| `grantors_get_equal_work…` | A tenant had three flows, and so three turns: 6,864 limbs against another's 2,288. | **The fair queue was fixed** (`1dc8adf`). A flow pays for its item once more for each of its tenant's flows that waits. A new test each holds the gateway and the key node to equal work. |
| `each_class_keeps_its_own_workers_busy…` | No test held the ratio of payslips to covered reads. | A test reads the priorities of a real key node's threads, from which the kernel makes three to one. It does not measure the shares, which would depend on the machine. |
| `checks_for_strangers_bad_gateways_and_heavy_reads…` | Its two floods of 3,000 light requests. | They are back, in a test of their own with the same 50 ms. The system had not got worse. |

Acting on five denials at once was considered. But key nodes also deny what a reorganization has reverted, often before the gateway hears of it, so every request in those blocks would be sent once more for nothing.
A queue of tenants, each with a queue of flows, was considered too. It would be exact, but is a second mechanism. The price of the simple rule is that a flow which empties is forgotten with its debt,
and that shedding still compares flows, so a tenant can hold three shares of memory.

## Still weaker

| Test | What it no longer holds | Why it is left |
|---|---|---|
| `gateways_that_stand_by_do_not_submit…` | It allowed no duplicate in any try. It now judges every try again, and allows one duplicate for each gateway only if a block was made meanwhile that lacks the request. | Gateways no longer watch the ledger's pool, so a block that just misses a request makes a duplicate by design. |
| `it_submits_after_one_block…` | It was within the same block. It now holds the cause exactly: nothing is sent for a minute without a block, and the request is sent in the first poll after one. | The design gives up that block. |
| `checks_for_strangers_bad_gateways_and_heavy_reads…` | A gateway's heavy checks have a looser bound. | Credit is now the only bound on a caller, and a gateway has much. |
| `grantors_without_a_quota_share…`, `a_reader_whose_requests_without_a_quota…` | 434 wide requests are held where under 150 were, and 400 are screened where 200 were. Both numbers are now exact, where 449 and 500 passed. | Best effort has a 64th of the memory in place of a rate, and its readers the same allowance as others. Those numbers follow from the settings. |
| `it_fetches_an_old_value_at_once…` | A hedge is held back for 5 s at most. `it_fetches_no_old_value_that_slow_key_nodes_give_the_first_gateway_meanwhile` now holds that much. | By design a long wait ends with all three gateways asked. |
| `a_rate_limit_is_told_apart_and_cannot_put_us_to_sleep`, and its twin in TypeScript | Their successors let one gateway put off its own next call by 30 s, where it was 2. The other gateways are called at once. `rate_limits_cannot_put_us_to_sleep_while_one_gateway_asks_for_none` and its twin now hold that two liars take nothing from the reader's calls to the third in those 2 s. | Readers that came back within 2 s, whatever they were told, caused a collapse. |
| The prowler | It repeats 16 of its targets in a round with a false block, where it repeated all. Each target's first want stays open, so an early answer is still seen. | All strangers together get credit for 94 wants a second in a class. More repeats would take it from the probe of direct reads, and weaken that. |
| The audit | It has the two spots that [its page](auditing-the-promises.md#changes-to-tests) describes. | The protocol no longer shows either. |

The SDK's `one that hangs…` was in this table, since a silent gateway was no longer named. It is named again after 10 s, and `one that hangs is named` holds that.

The tests of gateways in this table were later made as strict as the design allows, and those of the pool were each seen to catch a planted fault. Their old bounds cannot come back without the mechanisms that went:
watching the ledger's pool, and a rate for best effort. No promise asks for either.

The tests of reports, of shedding by id and of watching the ledger's pool went with those mechanisms.

## The rest

| Group | Verdict |
|---|---|
| The signed request: `Decryption.t.sol`, `Gas.t.sol`, `replays.rs`, the checker | Stricter. A change of the lists, the way or the fold is now a forgery. |
| The single proof: `threshold.rs`, and the vectors in Rust and TypeScript | Stricter. Every old assertion is kept, and order and folds are added. |
| The other tests of `ead0df3` | As strict. `StaleSalary` went with its call, and `Terms.t.sol` holds what replaces it. |
| `59d55ce` | Stricter. A limit fell from 80 to 32, and the bound on streams has a test. |
| The key node's machine | As strict or stricter, but for the above. Most limits on time fell. The random tests judge what is pushed as well as what is asked. |
| The gateway's pool, the fair queue, the scheduler's subscriptions | As strict, but for the above. |
| The simulator's other invariants | As strict. Every answer is still held against the final ledger, and a forged request is never counted as asked. |
| The Rust client and the SDK | As strict, but for the above. One wait for a hang-up went from 2 to 4 s, and now nothing but a hang-up can end it. |
| `faults/direct.rs`, `stale.rs`, `liars.rs`, `nuisances.rs` | As strict or stricter. They accept any refusal, but their helper asks again after `Shed`, so only `NotAllowed` passes. |
| e2e `quorums`, `key_nodes`, `gateways`, `malformed`, `bad_input` | As strict. |
| `lie` | As harsh. All five lies of a gateway remain, and each is now kept up over a whole reply. Operators and key nodes tell the same lies on streams. |
| `stall` | Harsher, since it holds a call for ever. It no longer names a false block, which the Rust client does not read. |
| `pester` | As harsh as the protocol allows. It has 16 calls or streams at each peer, spends all its credit, and signs new forbidden reads at each block. Its streams do not come from its own address. |

## The check of the repairs

A second independent review, by someone who wrote none of them, checked the two repairs and the new replacement for the audit's check.

| Change | As strict as what it replaced? | Can it fail? |
|---|---|---|
| The lull, `2c3ef4b` | **Stricter** than `b4cf854`: a debt that falls by 256, or to nothing, has fallen. It is not the fixed 15 s of before that, which a large debt cannot meet. It sums all streams, so one that pays can hide a slow one while it pays, but not a stuck one. | Yes. With best-effort credit coming back 8 times too slowly, it fails 16 of seeds 0 to 99, and the old rule none. Other invariants fail 15 more under both. Unchanged, all 100 pass. |
| The debts, `2b6ef43` | **As strict,** and it has the moves of before `ead0df3` again. No assertion changed, and a change of salary draws the same share from the same seed. | Yes. A probe shows that it reaches instalments that are scheduled after a change of rates. It fails if `setSalary` does not record the net rate. |
| The audit's `final`, `b366abf` | **No, so it was not merged.** It calls a replica silent only 250 ms after its last poll. Within that time its key nodes may answer for any block, however far from final. | Yes: 53,844 violations with every answer 500 ms sooner, against the present check's 53,379. But of 218 answers that were moved into that gap, up to 5 s early, it finds none, and the present check all. |

Neither that commit nor the next was kept. `a380dda` holds a key node against seat 0 for the whole of any silence of over 250 ms, and also when a paused replica answers a poll late. It finds all 218, and nothing in the record as it was.
For 19% of the answers of key nodes on other replicas it still consults seat 0, so a false failure becomes rarer but stays possible. The second reviewer wrote it, so somebody else must check it.
All figures for the audit are from the saved record of the run that passed. No new run was played.

## The last check

2027-01-05

A third independent review read the tests that changed between `c41e68e` and `1dcb7c2`, where the code was frozen. **One replacement is weaker,** and a scenario was for a time. Only the gateway's two tests were run, and no planted bug was.

| Change | As strict as what it replaced? |
|---|---|
| `padded_requests_neither_burst…`, `1dcb7c2` | **No.** See below. |
| `key_nodes_with_endless_credit…`, `1dcb7c2` | It is new, and replaces nothing. It holds the bound exactly, with eight key nodes and with nine. |
| `scenarios/ramp.toml`, `03bfa6e` | **No.** It dropped the steps of 12,500 and 30,000 reads a second from a scenario that had shown a collapse. `3462042` put them back. `03bfa6e` changes no other test. |
| The lab's `attacks.rs`, `6d2d662` | Stricter. The count is still exact. The first reader of a payslip starts cold and opens 13 more amounts, and the test now also demands that there is exactly one such reader. |
| The SDK's `network.test.ts`, `d798669` | As strict. Only the set-up changed. A net rate of 0 always passes the contract's check, which these tests are not about. |
| The SDK's `collector.test.ts` | It is new, and replaces nothing. It demands exactly 3 verifications, where there were 61. |
| The SDK's `vectors.test.ts` | As strict since `c41e68e`, and stricter than at `c5179cf`. The same values are compared after a separate call that decodes them. |
| The audit's intruder, `0d9993f` | As strict. It decodes in a second call, and records the same value and makes the same false claims. The port to streams keeps the two spots that [the audit's page](auditing-the-promises.md#changes-to-tests) describes. |
| `eight-shares.patch`, `bytes-unchecked.patch` | The same bugs. Only line numbers and lines of context changed, and both apply. |
| The other tests of the client, the gateway and the key node | All are additions. No assertion changed. |

The test of padded requests gave credit to one key node, and expected all 231 requests within one poll of 10 ms. Since `03bfa6e` no key node may run far ahead of the others, so that test fails, and rightly so.
Giving all 13 credit is therefore fair, and the order and the bound in bytes are held as before. The first key node then has 93 requests after one poll, 156 after two and all after three.
But the replacement looks only after ten polls. So it no longer holds what its name says, that padded requests do not delay a payslip: the payslip and the 30 plain reads could come 90 ms late.

The system needs none of that slack. The reviewer wrote a form that wants those 31 after one poll, as the old test did, and all 231 after three. The author of the gateway checked it, and it is in the tree (`f9e1e14`).

The same review repeated [the audit](auditing-the-promises.md#every-run) once on `1dcb7c2`, with seed 4100 on 16 cores. It passed.

## The fourth replacement of `final`

2027-01-05

An independent review, by someone who wrote none of the four, checked it on the two saved records of seed 4101. No new run was played, and no bug was planted.

**The old check is wrong.** Its 136 violations are answers for blocks that two of the three replicas had called final, while the third was waking from a pause.
**The new one is as strict,** and is merged. The reviewer compared it with a rule that uses no ceiling: an answer is early if all three replicas were asked later, and none called its block final.
For seats 1 and 2 the new check is never looser than that, for any block of either record. Seat 0 is held exactly as before.

| The second record, with every answer 500 ms sooner | Violations on seats 1 and 2 |
|---|---|
| The old check | 53,585 |
| The new check | 54,322 |
| The same, if neither seat ever replied | 53,867 |
| If seat 1 claimed five blocks too many | 53,957 |
| If every ceiling were endless | 54,236 |
| If both seats claimed one block too many | 426 |
| If no survey were answered at all | 0. The run then fails, since the new doctored record goes uncaught. |

So it trusts two replicas that agree, where the old check trusted seat 0 alone. Only once does it allow an answer sooner without a replica's word that the block was final: by 142 ms, for a block that both survivors had logged when the third was killed.

The same review read these changes of other tests.

| Change | As strict as what it replaced? |
|---|---|
| The two tests of stages and denials, `c7567b0` | Stricter. The same outcomes are wanted after 250 ms, where it was 1 and 16 s. |
| `a_firms_narrow_requests_alternate…`, `1dc8adf` | Yes. It is still one exact order, with 16.5 narrow requests to a wide one. The first wide one comes sooner since each flow now pays for its sibling afterwards. |
| The fixtures of `8c45e92`, the chapters of `fc90047`, and the audit's additions | Yes, by their diffs. |
| `key_nodes_with_endless_credit…`, `79d7d53` | **Only in its first half,** though its commit calls it stricter. The ninth key node had all 5,000 requests within 100 ms, and was now given 1.1 s for all of them. The design needs that second only for 1,024. And no test held the bound of 32,768 limbs any longer, which still governs payslips. [The review of the gate](attacking-the-read-path.md#the-gate) restored both. |

## The operator's return, the new order of work, and the gate

2027-01-05

An independent review read these changes. It planted no bug, and did not run the audit. **One change was weaker and is restored, and one is a little weaker.**

| Change | As strict as what it replaced? |
|---|---|
| `a_small_sponsor_passes…` and `a_crowd_of_small_sponsors…`, `ef86144` | **No.** They had waited a fixed number of blocks, and now read the wait from the policy, so any wait would pass. `6c130c7` fixes it at 6 blocks, and 4 for payslips. It was 3, and the new order chose that on purpose. |
| `other_requests_pass_payslips…`, `ef86144` | Yes, until the lane opens. After that the old behaviour is gone by design, and the limit became 3.3 s for 3.1. It now counts what passes, none before and eight after, and leaves the payslips themselves 3.01 s. |
| The other tests of `ef86144` | Yes. They have the same assertions under new names of settings. `a0603b0` and `c6e1c3b` change no test. |
| The audit's `votesAmiss`, `81e5f91` | **A little weaker.** That the first push holds the whole past is gone by design, and every vote must still come. But it asks for the operator's head only after the first push, so a push that is early by less than that call goes unseen. The simulator checks each vote at the moment that it is sent. |
| The simulator, `81e5f91` | Stricter. It has the same limits, more crashes and three more invariants, and wants every operator complete. |
| The other tests of `81e5f91` | Yes. The old random histories draw the same numbers, and the prover's test has a smaller budget. |
| `key_nodes_with_endless_credit…`, `19a3a3c` | Yes. It wants exact counts after 100 ms and all requests after 1 s, and a second test holds the 32,768 limbs. |
| The simulator's crowd, `41bfe46` | It is new and comes last, so it loosens nothing. With a cramped key node its limit is 3,200 s where it is otherwise 200, which shows only that the reads end. |
| `a_full_gate_refuses…`, `6af079a` | Yes. Who is refused changed by design. It still wants one exact order and the time in the refusal, and a reply still comes to a full gate. |

## The round's last fixes

2027-01-05

An independent review read these changes at `594281d`. It planted no bug, and ran no test but [the audit](auditing-the-promises.md#every-run).

| Change | As strict as what it replaced? |
|---|---|
| The waits for a lane, `6c130c7` | Stricter. The assertions are the same, and a longer wait in the policy now fails them. The test of the totals' lane, `a_modest_sum…`, still reads its 90 blocks from the policy, so no test holds that number. |
| `one_slow_peer_among_failing_ones…`, `045953e` | Yes. The old test was wrong: it demanded that nothing be computed beside a slow peer, which let one liar set the pace. The new one wants the exact round in which computing begins, and equal turns for all peers. Other tests hold that nothing is computed beside a prompt peer, that computing begins when that peer turns slow, and that a slow peer can give the whole past. |
| The audit's `votesAmiss`, `c7be6b1` | Stricter. The old condition is whole, a missing `head_at_first_push` counts as early, and no limit, timing, load or seed changed. It closes the gap that `81e5f91` left, though on the operator's own word. |

It also read three changes of the system, and **found no broken promise.**

| Change | Why it is safe, and what it costs |
|---|---|
| The workers' reserve, `594281d` | It changes only when jobs leave. Each still pays its pad, and none leaves before the operator may work. A new payslip can now stand behind jobs that are already queued, best effort among them: about as long as the last block took, and at most seven for each slot. It has no test, and workers over NATS get no reserve. |
| Shedding in a flow of two, `3c16904` | It changes only which request is refused, and a gateway asks for that one again. The older still goes after three seconds, so one that is never computed cannot keep its place. |
| One look-up for a wanted handle, `e29e86c` | A handle is wanted before the store is read, and the only place that stores a new value also makes its vote. So no stream misses one. As committed, a failed look-up left the other streams waiting; `99bd6b1` stops the operator instead. A remembered digest may outlive an abandoned value by 30 s, but is still the only digest that the handle can have. |
