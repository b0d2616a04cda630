# parked-refill: a sponsor whose bucket refills faster than one slot can release many times its quota ahead of payslips
**State:** partly fixed

**How it showed.** In the engine, on 8 slots, a sponsor with 10 core-seconds and a refill of 3 keeps one slot busy with a chain, and hangs 120 core-seconds on its end. When the chain is done it marks and requests them. A large firm's payslip then waited 15 s, where docs/quotas.md says that a sponsor can delay others by its quota over the slots, here 1.25 s. Small firms have their lane.

**Cause.** The bucket bounds how fast work is paid for, and not how fast it becomes ready and urgent. Idle slots cannot do what waits behind a chain, so any amount of it gathers. Payslips are served in the ledger's order, so the parked ones came first.

**Fix.** Each operation knows how long the longest path of unfinished work was that led to it. From 3 s on it is parked. A mark does not make parked work a payslip: it ranks with other long sums, behind all payslips. And after 1,800 blocks, when covered work passes everything, parked work passes for only 6% of the time. The rule needs no clock and no knowledge of the buckets. A payment's own path is well under a second.

Opening the payslips' lane to every sponsor was tried first. It cured the first case, but the simulated payslip p99 of `rush`, seed 43742, went from 11.5 to 13.4 s, where 12.5 is allowed.

**What is open.** In a rush, work that nobody asks for is not done either. So a sponsor can save any refill for as long as every slot is busy, with no chain, and then ask for it all. To its operators that looks like an honest firm whose workers ask late, or whose key nodes were down. Ranking late requests lower would put those behind a whole rush, so it was not written. Also, parked work that is requested still goes ahead of statements, and so of checkpoints, which was only read.

**Cost.** A marked value at the end of an honest long chain now waits for payslips. The simulated waits of `rush`, `rush-mixed`, `outage`, `overload`, `deep-chains` and `hostile-tenants` on seed 43742 are the same with and without the fix.

**Test.** `a_sponsor_cannot_park_its_refill_and_release_it_ahead_of_a_payslip`, which is the first case, lost its mark. Its steps moved into helpers, and its limit is the same. In `parked_work_of_great_age_passes_payslips_only_by_its_share`, all 4,800 parked products passed without the fix. `a_sponsor_cannot_save_its_refill_in_a_rush_and_release_it_ahead_of_a_payslip` shows what is open, and is expected to fail.

**Attack.** An independent review looked for honest values that lose their rank. By reading, no payslip of the payroll can: net pay builds on the salary, the bonus and the debt, and on no sum of earlier months.
**The fix had parked running balances,** which docs/contracts.md gives as the example of a mark. Each link took over its operand's figure, with all links that had been finished since. So a balance that was always a quarter of a second behind counted as parked after 3 s of links in all, until it had once caught up, and it waited 30 s behind later payslips. The link that would park the next one now adds up the unfinished work beneath it, within the block's allowance for walks. `a_running_balance_that_is_always_a_little_behind_stays_a_payslip` failed before that. A balance that does fall 3 s behind, or comes to that link when its sponsor has no allowance left, stays parked until its newest link is finished: otherwise one addition could free any parked work.
A second independent review could not unpark saved work with that repair. By reading, the sum is never less than the longest unfinished path, and a walk that is cut short keeps the old figure. In the engine it kept chains of 2.5 to 6 s at their length for 40 blocks, hung work on them, and released it, both bare and under one more operation, and did the same with a chain of a minute. No payslip waited more than 0.12 s.
**That repair had let one sponsor park another's balance.** A sponsor that spent 25 core-seconds on operations at the end of a path of just under 3 s used up one block's walks. Another's running balance that needed its walk in that block then waited 30 s behind later payslips, and under 2 s when the path was shorter. `a_sponsor_that_spends_the_allowance_for_walks_cannot_park_the_running_balance_of_another` showed it, and lost its mark with the same numbers and limit. The cause was that all sponsors, and best-effort work, drew on one allowance in the order of arrival. Now each sponsor of a block's covered work also has an equal share of another 100,000 links, which it spends first. The shares are given just before that work is admitted, so best-effort work gets only what is left of them. What a walk finds is unchanged, so it frees no saved work. `many_sponsors_walk_no_more_than_one_and_free_no_work_behind_a_long_chain` fails if the shares are not divided, or if a walk that is cut short lowers the figure.
This costs up to twice as many links walked for these figures in a block, whose time was not measured. By reading, many sponsors together can still shrink a share: with 200 in one block it is 500 links, so a balance that is further behind than that needs the common allowance. That takes their quotas, or [a network where sponsors are free](bug-free-sponsors.md).
An independent review did not break the shares. By reading, a link taken from a share leaves the common allowance as it was, best-effort work cannot spend a share before the block's covered work, and a walk that is cut short never lowers the figure. It ran the two tests above, which passed, and did not play the many sponsors.
The simulated waits of `rush`, `deep-chains` and `hostile-tenants` on seed 43742 are the same with and without the first repair, and were not compared for the shares. The first case's test has the same numbers and limit as before.

**Commits.** b3f144f, d2c039a, 4c7669e.
