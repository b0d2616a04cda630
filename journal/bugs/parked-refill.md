# parked-refill: a sponsor whose bucket refills faster than one slot can release many times its quota ahead of payslips
**State:** partly fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** In the engine, on 8 slots, a sponsor with 10 core-seconds and a refill of 3 keeps one slot busy with a chain, and hangs 120 core-seconds on its end. When the chain is done it marks and requests them. A large firm's payslip then waited 15 s, where docs/quotas.md says that a sponsor can delay others by its quota over the slots, here 1.25 s. Small firms have their lane.

**Cause.** The bucket bounds how fast work is paid for, and not how fast it becomes ready and urgent. Idle slots cannot do what waits behind a chain, so any amount of it gathers. Payslips are served in the ledger's order, so the parked ones came first.

**Fix.** Each operation knows how long the longest path of unfinished work was that led to it. From 3 s on it is parked. A mark does not make parked work a payslip: it ranks with other long sums, behind all payslips. And after 1,800 blocks, when covered work passes everything, parked work passes for only 6% of the time. The rule needs no clock and no knowledge of the buckets. A payment's own path is well under a second.

Opening the payslips' lane to every sponsor was tried first. It cured the first case, but the simulated payslip p99 of `rush`, seed 43742, went from 11.5 to 13.4 s, where 12.5 is allowed.

**Work that is saved in a rush** needs no chain: while every slot is busy, work that nobody asks for is not done. Marked and requested later, all of it stood at its old place, ahead of every newer payslip. To operators that looks like an honest firm whose workers ask late, so the fix treats both alike.
A payslip is late if every slot has worked for 8 s since it was paid for. Each sponsor's late work joins the payslips' line at the pace of 6% of the slots, or of one slot. What fits 8 s of that pace keeps its old place, so a few late workers lose nothing. The rest still passes all that is no payslip. Until it is due it enters no lane, and no job takes it along.
The first version had a gap: work that was asked for in time, but built on late work, gathered behind it and was released at once. Whatever waits for work that is not due yet is now late too. By reading, a value that many sponsors build, such as a shared balance, can thus wait for one sponsor's late link, just as that sponsor could always park it.
Time is counted in work handed out, so an operator that restarts or has no workers makes nothing late. The rule is in `queue/pace.rs`.
Two variants were worse for honest firms when everyone in `rush`, seed 43742, asked 7 blocks late, as a reader does who waits for finality. The longest payslip took 12.0 s before. With 4 s in place of 8 it took 23.1 s, and 28.0 s if those 4 s counted from when the line had passed its place.

**Parked work** now waits in lines of its own, and takes at most half of the time while other covered work waits. Before, it passed all statements if it was requested, and all newer unrequested work if it was not. A quarter was tried too, and took the slowest sum of `rush-mixed` from 34.5 to 43.7 s. With 6% that was 52.8 s, where 50 is allowed.

**What is open.** A chain takes one slot. A sponsor that gains more than one core-second a second can lengthen it faster than that, and the covered checkpoint of every block that holds a link waits for it, with the payments of that block. docs/quotas.md promises at most Q seconds. With a bucket of 10 and a refill of 3, it was 72 s after 40 blocks in the engine, whose jobs ran a little past each second, and it grows for as long as the sponsor goes on. No payslip waits for it.
No order of work can cure that, since the links are serial and a checkpoint covers its whole block. The executor would have to refuse such refills, or each sponsor would need checkpoints of its own. Neither was built: the executor cannot change, and it names the contract of checkpoints for good. A registrar could refuse such refills, but one core-second a second pays for under four payments a second, so no large firm would be covered.
The bundled registrar grants just one by default, so it takes a quota that somebody has raised by hand.
A payslip that needs up to 64 tasks of another sponsor's late work now takes them over at its own sponsor's pace, if that is sooner. `nor_if_that_payslip_is_asked_for_late` lost its mark. With more, it can still wait for them, while payslips alone fill the slots, and for up to 1,800 blocks. It must build on a value that the other made, or be asked for late itself and use an uncomputed constant that the other emitted first. Its own sponsor's late payslips then wait behind it. By reading, the payroll has no such value: its only constant is zero, which every firm has used since it was created.

**Cost.** A marked value at the end of an honest long chain now waits for payslips. The simulated waits of `rush`, `rush-mixed`, `outage`, `overload`, `deep-chains` and `hostile-tenants` on seed 43742 are the same with and without the first fix.
The later two were simulated on seeds 43741 and 43742 (`--example payday`). `rush`, `outage`, `overload`, `stampede`, `deep-chains` and `hostile-tenants` keep their p99 and their longest wait in every class. In `rush-mixed` payslips do too, and the slowest sum takes 36.7 and 37.8 s, not 34.5 and 36.2.
Large firms pay when all their workers ask late in a rush that payslips alone fill. Small firms did not, in any run. This is the payslip p99 in seconds, before and after, on the two seeds, counted from the request (`--late LEAST MOST`):

| Everyone asks so many blocks late | `rush` | `rush-mixed` | `overload` |
|---|---|---|---|
| 0 to 30 | 7.0 and 7.0, the same | 7.0 and 7.0, the same | 7.0, the same; 38.8 to 31.3 |
| 7 | 7.0 and 11.6, the same | 7.3 to 7.1; 13.6 to 13.7 | 17.9 and 36.3, the same |
| 10 | 7.0, the same; 10.1 to 19.7 | 7.0 to 14.2; 12.3 to 21.6 | 16.3 to 25.7; 33.8 to 38.9 |
| 20 | 7.0 and 7.0, the same | 7.0, the same; 7.0 to 11.4 | 8.7 to 11.0; 27.8 to 32.5 |

Each operation in memory takes about 24 bytes more, and still counts as 450. With 240,000 to 480,000 operations in the engine, on the system's allocator, each took 404 to 473 bytes if it was only covered, up to 538 as a payslip, and up to 570 as a late one. So the backlog is still bounded at 8 million operations, but by arithmetic those take up to 4.6 GB, not 3.6. No promise names that figure. No run on real processes measured any of this.

**Test.** `a_sponsor_cannot_park_its_refill_and_release_it_ahead_of_a_payslip`, which is the first case, lost its mark. Its steps moved into helpers, and its limit is the same. In `parked_work_of_great_age_passes_payslips_only_by_its_share`, all 4,800 parked products passed without the fix. `a_sponsor_cannot_save_its_refill_in_a_rush_and_release_it_ahead_of_a_payslip` lost its mark, and is otherwise unchanged.
`saved_work_does_not_hold_up_a_rush_of_payslips` and `parked_work_leaves_statements_and_checkpoints_half_of_the_slots` fail without their fixes. `cheap_work_that_is_due_takes_no_saved_work_along_in_its_job` fails without the rule for jobs, and `a_firm_that_asks_late_has_a_slot_while_other_payslips_could_take_all` without that for lanes, or with a slower pace. `a_few_late_payslips_keep_their_place` fails if all late work goes to the back. `work_that_is_asked_for_in_time_does_not_gather_behind_late_work` failed on the first version.
`a_chain_holds_up_the_checkpoint_of_a_payment_for_no_longer_than_its_sponsors_bucket_is_worth` shows what is open, and is expected to fail.

**Attack.** An independent review looked for honest values that lose their rank. By reading, no payslip of the payroll can: net pay builds on the salary, the bonus and the debt, and on no sum of earlier months.
**The fix had parked running balances,** which docs/contracts.md gives as the example of a mark. Each link took over its operand's figure, with all links that had been finished since. So a balance that was always a quarter of a second behind counted as parked after 3 s of links in all, until it had once caught up, and it waited 30 s behind later payslips. The link that would park the next one now adds up the unfinished work beneath it, within the block's allowance for walks. `a_running_balance_that_is_always_a_little_behind_stays_a_payslip` failed before that. A balance that does fall 3 s behind, or comes to that link when its sponsor has no allowance left, stays parked until its newest link is finished: otherwise one addition could free any parked work.
A second independent review could not unpark saved work with that repair. By reading, the sum is never less than the longest unfinished path, and a walk that is cut short keeps the old figure. In the engine it kept chains of 2.5 to 6 s at their length for 40 blocks, hung work on them, and released it, both bare and under one more operation, and did the same with a chain of a minute. No payslip waited more than 0.12 s.
**That repair had let one sponsor park another's balance.** A sponsor that spent 25 core-seconds on operations at the end of a path of just under 3 s used up one block's walks. Another's running balance that needed its walk in that block then waited 30 s behind later payslips, and under 2 s when the path was shorter. `a_sponsor_that_spends_the_allowance_for_walks_cannot_park_the_running_balance_of_another` showed it, and lost its mark with the same numbers and limit. The cause was that all sponsors, and best-effort work, drew on one allowance in the order of arrival. Now each sponsor of a block's covered work also has an equal share of another 100,000 links, which it spends first. The shares are given just before that work is admitted, so best-effort work gets only what is left of them. What a walk finds is unchanged, so it frees no saved work. `many_sponsors_walk_no_more_than_one_and_free_no_work_behind_a_long_chain` fails if the shares are not divided, or if a walk that is cut short lowers the figure.
This costs up to twice as many links walked for these figures in a block, whose time was not measured. By reading, many sponsors together can still shrink a share: with 200 in one block it is 500 links, so a balance that is further behind than that needs the common allowance. That takes their quotas, or [a network where sponsors are free](free-sponsors.md).
An independent review did not break the shares. By reading, a link taken from a share leaves the common allowance as it was, best-effort work cannot spend a share before the block's covered work, and a walk that is cut short never lowers the figure. It ran the two tests above, which passed, and did not play the many sponsors.
The simulated waits of `rush`, `deep-chains` and `hostile-tenants` on seed 43742 are the same with and without the first repair, and were not compared for the shares. The first case's test has the same numbers and limit as before.
Another independent review looked for honest payslips that the pace slows, and compared each case with the pace turned off. It simulated `rush`, `overload`, `outage` and `stampede` on both seeds, and ran the rest in the engine. The pace cost something only where payslips alone filled the slots, and small firms never paid. These are the longest waits:

| Case | Without the pace | With it |
|---|---|---|
| No request reaches operators for 75 s | 7.0 to 28.9 s | The same |
| The same for 20 s | 19.5 s in `overload`, 20.6 s in `rush` | 36.8 and 27.4 s; the other six runs were the same |
| The largest firm alone asks 10 or 20 blocks late | For that firm, 7.0 s in `rush`, and 7.0 to 29.9 s in `overload` | Up to 22.6 s, and 10.4 to 38.5 s; `outage` and `stampede` were the same |
| Five reorganizations of six blocks, on 8 full slots | 2 s | The same |
| A restart after 20 s on 8 full slots, with requests at once or 5 s later | 24 s | The same |
| The same with requests 12 s later, though key nodes reconnect every 0.3 s | 24 s | 61 s |
| On 8 nearly full slots, 500 salaries are set in a rush and paid 30 s later, 25 or 100 a second | 1 or 9 s | 8 or 70 s |

The last row is a cost to payslips that are asked for in time: nobody had asked for their salaries, so those are late. By arithmetic, 96 slots take in 120 such salaries a second from each firm. The review kept the pace, since the delay that a hostile sponsor could cause without it had no bound, and fell on everyone.
It found no stall. The random histories passed with marks added, everything late and work ageing after five blocks. By reading, it found no way round the pace but more sponsors, and no fault in the share of parked work. It agrees that no order can cure the open chain: 120 s of serial links cannot be done in 40.
**The pace had let one sponsor put off another's payslip.** A constant has one handle for all, and stayed the work of whoever emitted it first. So a sponsor could emit it in a rush, at the end of its own late work, and a payslip that used it waited over 30 s, though it was asked for in time. Now an operation that is paid for again is not late. `a_sponsor_cannot_put_off_the_payslip_of_another_by_emitting_its_constant_first` failed before that.
**Late work had also lost its right to pass everything after 1,800 blocks,** against Q7. It then only joined the back of the payslips' line. It now ages in a line of its own, in the ledger's order. `late_payslips_of_great_age_pass_everything_like_other_work` failed before that.
The simulated waits of `rush`, `rush-mixed`, `outage`, `overload`, `deep-chains` and `hostile-tenants` on seed 43742 are the same with and without these two repairs, whether everyone asks at once or 10 blocks late.
A further independent review attacked those two repairs with random histories that mix marks, late requests, repeats, failed jobs, reorganizations, restarts and ageing. `the_same_when_payslips_are_asked_for_late_paid_for_again_and_grow_old` keeps them. All random histories now also check that nothing is handed out twice and, unless blocks are skipped, that no ready work is left out of every line. Its 1,500 histories put work in the line for ageing 12,000 times and bring it forward again 1,900 times, and 27 of 100 fail if late work is left out of the payslips' line. Nothing was lost, doubled or panicked in 20,000. In 14,000 jobs, a search of the whole graph found no unparked work of great age that was passed over.
**The first repair had opened a way round the pace.** The ledger charges for a best-effort program once, but after any reorganization an operator reads it again for whatever builds on it, and took that for a payment. One cheap program could thus make all of a sponsor's saved work timely, and a rush of payslips waited 16 s. Such a program now counts as paid for again only if it covers something new. `nor_if_it_was_best_effort_and_is_built_on_again_after_a_reorganization` failed before that. `a_constant_is_also_paid_for_again_with_the_best_effort_program_that_emits_it` fails if such programs never count.
By reading, a best-effort program that holds nothing but another sponsor's late operations now leaves them late, which widens the open case by that much. A payment in a reverted block still counts, which gives a sponsor one more bucket for each reorganization.
Another independent review did not break that repair. In the engine it built on old programs again after each of five reorganizations, in 32 mixtures: programs that build on each other, that hold finished and shared operations, that are final, that are payslips already, and of which one operation is paid for again. No payslip waited more than 4 s, and in each mixture one waited 16 s with the repair taken out. By reading, a promotion that is reverted and comes back keeps the time of its first payment, so its payslips are late that much sooner.
It read the change to the random histories, which is as strict as before: the older kinds draw the same numbers, keep every assertion and gain two.

**Commits.** b3f144f, d2c039a, 4c7669e, ac04136, 333675d, 325e943, dc3c5fe.
