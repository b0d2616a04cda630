# Tasks, their order, and a standby

2027-01-08. [The docs](../docs/operators.md) describe the result, and [the store](operator-store.md) has an entry of its own.
Every run is emulated: workers sleep for the pad. "us" is microseconds of processor time for one operation.

## The problem

A national payday needs 150,000 operations a second. A study of b170554 measured the following, in single runs on a busy machine, so allow 25%.

| Slots | The pad allows | b170554 did, over NATS | Slots busy |
|---|---|---|---|
| 96 | 9,260 a second | 7,270 | 98.4% |
| 480, without arithmetic | 46,300 | 21,600 | 76% |
| 960, without arithmetic | 92,600 | 19,900 | 35% |

The ceiling was about 35,000 a second, and more load gave less, since taking in blocks came first. One thread walked a graph of single operations and read the disk.
It spent 26 us, and has 6.7 at the peak. The whole process spent 204 us: 131 on arithmetic, and 21 on the store. The study's roofline is about 31.

If the machine died, all that had no checkpoint was computed again, and with six bad operators everyone waited for that. At 56,700 a second, an operator that was only restarted had not caught up after 44 s.

## Options for the scheduler

The study tried each by itself, with 56,700 a second offered to 960 slots, and no arithmetic.

| | Done a second | Serial us | Verdict |
|---|---|---|---|
| No change, two runs | 30,000 and 32,200 | 29 and 25 | |
| Look-ups on the decoding thread | 55,800 | 11 | The only patch that pays. |
| Votes fanned out on another thread | 30,100 | 28 | Nothing alone. |
| A reserve of jobs for NATS workers | 31,500 | 27 | Nothing, and payslips' votes took 3.4 s, not 1.8. |
| Those three, with 102,600 offered | 38,400 | 20 | Patches do not reach the rush. |
| Whole programs as jobs | 41,700 | 22 | In the model, the payslip p99 went from 7 to 24 s. |
| Four shards by tenant, in a model without overhead | | | A payslip p99 of 147 to 328 s. |
| **Plan each block once, into about two tasks a payment** (a prototype) | 56,600, and 151,000 on 1,680 slots | 0.42 | Chosen. |

The prototype had no lanes, quotas, reorganizations, retries or catching up. So we kept the engine that has them, and made a task the node of its graph. A task is split when one of its steps is requested or repeated.
Two ideas of the prototype were not taken. Workers stay on NATS, which users have configured, and which costs 7 us now that jobs are few. And no result is dropped, since `keep` has no event.

The price is that a block's results are no longer all looked up. A repeat of an old operation may go unnoticed, and is then computed and padded again.

## The order

A firm's totals need every payment, also those of workers who do not look, and these stood ahead of other workers' statements. They now rank below statements, the smallest sponsor's first.
A total is summed in parallel only from 30 s of serial pad, since its extra additions stand ahead of every newer statement.

Before, in `few-look`, statements took 29 s where 7 is possible. What this order gains by itself was not recorded.

## Surviving the machine

| Option, with the study's figures | Until new results | Why not |
|---|---|---|
| Restart, as b170554 did | 10.2 s at 13,500 a second | It needs the disk. |
| Restart at the last final block | 2.5 s at that rate, and over 44 s at 56,700 | The same. |
| **A second process that hears every result** | 1.4 to 1.5 s in the prototype | Chosen. It costs a second machine and store. |

A result is a pure function of its handle, so two leaders only waste slots, and the two need no consensus. The wait of 1.5 s also lets the dead leader's last jobs end, so that they are not done twice.

## What it gave

Tasks, packs and batched proofs were measured only together, so only the study's figures above say what each gains alone.

| `make bench-operator`, one run each | Operations a second | Slots busy | us | Peak MB | Failover |
|---|---|---|---|---|---|
| Before 1c30e742, on a processor that was not noted | 151,248 | **0.983** | **167** | 1,200 | |
| 8c8fcccf at a tenth of the scale, with eight lanes, under `perf` on a busy machine | 15,121 | 0.993 | 54 | 242 | 1.4 s |
| 13e5b93c at full scale, without lanes, on 32 cores that ran nothing else | **138,915** | **0.913** | **179** | 1,406 | 1.7 s |

Of those 54 us the workers took 24, the coordinator 23 and NATS 7. The profile is flat: Keccak is 7% of the coordinator, switching threads about 13%, and no other function above 3%. So nothing more was tuned.

Without lanes the coordinator took 22 us and NATS 5, much the same, but the workers took 152. That is 21 cores of arithmetic, and a slot that waits is charged for its arithmetic.
We first took the fall from 167 to 54 for the gain of 1c30e742. The last row suggests that it was the processor's, so that commit's own gain is unknown.

`payday-local` was run on seeds 35983 to 35985, the two commits in turn, on 32 AMD EPYC cores that ran nothing else. Whether they had AVX-512 IFMA was not noted. Waits are p99, in seconds.

| | Payslip | Statement | Totals | Old value | us | Cores: operators, key nodes |
|---|---|---|---|---|---|---|
| b170554 | 163, 142, 173 | 292, 248, 299 | 257, 208, 231 | 264, 222, 261 | 241, 224, 235 | 13.5, 11.3 |
| 8c8fcccf | 50, 22, 56 | 173, 171, 186 | 148, 137, 169 | 185, 148, 182 | 137, 133, 146 | 11.2, 12.9 |
| Limit | 7.5 | 9 to 12 | 12 | 0.5 | 80 | |

No run had a violation. All six filled the machine and named the benchmark a bottleneck, so the waits measure a lack of cores. The commits differ in far more than the operator.

## Remote slots ran dry once a block

At full scale with eight lanes, 567860a9 held every limit but one: its slots were 0.983 busy. A log of the coordinator's pauses showed 65 to 185 ms for each block of 151,200 operations.
The operator's own threads got a reserve of jobs for that time. NATS workers had only a spare job for every four threads, which lasts 10 to 50 ms.
From 100 threads on they now get the reserve too, of up to two jobs a thread. It is handed out only just before a block, unlike the standing reserve that the study tried. With that change alone, one run on 16 cores gave 0.998.

## Serving reads

No key node read the benchmark's operator. Its new trial has stand-ins for all of them, at `national`'s peak and flood together. They send every fetch to this one operator, and a quarter of the old values go by votes. One run of 20 s on 16 cores:

| | p99 in seconds | Cores that one caller needed | Its allowance then |
|---|---|---|---|
| Payslips | 2.3 | 0.026 | 0.03 |
| Statements, and old values by votes | 3.9 and 0.9 | **0.155** | 0.08 |
| Old values by path | 0.14 | 0.23 | 0.25 |

The waits held only because an account saves up for 20 s, so the trial now lasts a minute. Allowances now grow with the slots. The coordinator's process took 3.8 cores.

## What is left

- Under `payday-local` an operator takes 137 us, against 54 by itself. There it also serves 13 key nodes and a flood, and signs with 19 peers. That run was not profiled, and may have had no lanes.
- Without lanes the benchmark misses three limits.
- Taking in a block still touches every handle on the coordinator's thread, for about 0.6 us each.
- `few-look`, `rush`, `rush-mixed`, `deep-chains`, `overload`, `outage`, `hostile-tenants` and `payday-small` were not timed on fresh seeds for this entry.
