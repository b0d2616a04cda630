# The benchmark

2027-01-04

The problem: measure a payday so that the figure cannot flatter the system, and the harness is not what is measured.

**A wait is entered when it is due, not when its request is sent.** The checker counts only requests that were sent. A
worker whose payment never shows sends none, and would vanish from both the percentiles and `unanswered`. So the report
takes the larger of the checker's count and the number of waits still open.

**People watch blocks, not receipts.** A payslip's handle changes when a dropped payment is made again, and a run's totals
when its batches land in another order. One follower keeps what the chain shows just now for each thing that someone waits
for, with an undo list for each block. A reader asks again only when the handle differs, so a replay costs no new request.

**Each worker has a salary input of its own.** Sharing a few salary inputs among a firm's workers would make set-up almost
free, but would give the flood fewer handles and operators' caches an easy time. A proof takes 5.5 ms, which makes about
90 s on 8 cores for the 125,000 inputs of `payday-slice` (worked out, not run). Set-up of `payday-wide` took 23 s on a busy
machine, after 24 s for starting the network and making its key.

**The flood can be offered by other processes.** In a 60,000-request flood the clients used 4 to 5 ms of CPU for each answer,
so 2,000 a second need more than 8 cores. A helper needs only the seed, the funder's key and the ledger's grants, so the
processes never talk to each other, and their records are merged afterwards. Payroll alone is cheap: 0.4 cores in
`payday-wide`, and never more than 60 ms late for a due time.

**A shared machine spoils the figures, and the report should show it.** The first runs (see `baseline.md`) shared the machine
with builds. `busy_cores`, `harness.max_lateness_s` and the gap between `pad_s` and `owed_pad_s` are how a reader can tell.
