# An operator on half a machine

10 January 2027. [The docs](../docs/operators.md) describe the result. Every run is emulated: slots wait for the pad. "us" is microseconds of processor time for one operation.

## The problem

With six operators bad, the slowest of the other 14 sets every wait. In [`national`](national-on-tables.md) that one kept about 60% of its slots busy, and statements waited for minutes.

We guessed that it had cores to spare, and that its coordinator was the limit. **The first half was wrong.** From 120 to 240 s, operator 7 was 41 to 58% busy and had 13 to 41% stolen, so it had little left.
The coordinator was a limit too: on the slowest host of [`national-far`](national-across-regions.md) it was busy for 236 s, in a run that was stopped at 292. So every microsecond counts, and so does every wait for a thread whose core has been taken away.

Checkpoints always stopped at the block of the ten long chains, and we suspected those. But in the samples, 13 of 14 operators had cleared that block within seconds. The fourteenth was behind from then on, and unrequested work goes last.

## The roofline

The slots allow 92,600 operations a second. These are for the benchmark's second payday, on a Xeon with AVX-512 IFMA.

| | Least, computed | Before | After |
|---|---|---|---|
| Arithmetic: about 20 square roots to encode and decode, the additions, and a share of a range proof | 12 | 22 | 15 |
| The coordinator | Under 1 | 3.6 | 1.9 |
| Reading blocks, loading, hashing, packing | 3 | 16 | 7 |
| All | 16 | **41** | **24 to 26** |

The last row is measured over a whole round. The others are shares of five seconds of `perf`, so allow a fifth.

## What each step gained

`veilpay-operator-bench --without-nats --trials backlog --seconds 45` offers 151,000 operations a second to 960 slots for 15 s, and checks every root. It ran on four cores, together with its ledger and its own work, beside other people's builds.
The benchmark now has `national`'s firms (`89a1d059`), also for the first row. **Each row is one run, and they were not alternated.**

| With | us | Slots busy | Peak MB |
|---|---|---|---|
| `6bae5224` | 41.3 | 0.866 | 1,119 |
| A timetable, shared proofs, no cache, no locks, maps by row (`bb6be38c` to `2c44fe55`) | 27.7 | 0.945 | 741 |
| A cheaper key for those maps, and four packs at once (`8e5295db`) | 23.9 | 0.936 | 755 |
| Verdicts start early, and late arithmetic holds no slot (`116a22b1`) | 25.6 | **0.997** | 743 |

The five steps of the second row were measured only together, but for the timetable. In the trial `reads`, which fills those cores, it alone took the slots from 0.91 to 0.94, which is within the noise.

Then four processes of higher priority took 36% of those cores, in bursts of 5 to 60 ms. The trial was `reads` for 15 s, whose stand-ins send the whole network's fetches to this one operator. It got 2.0 to 2.4 cores. Waits are p99, in seconds from the block.

| | Slots busy | Payslip | Statement |
|---|---|---|---|
| `6bae5224` | 0.33 | 15.9 | 22.4 |
| `116a22b1` | 0.63 | 7.4 | 12.9 |

**So two cores are still too few** for all 960 slots at the peak. It takes about 2.4 without readers, and 3 with them.

- **A timetable.** A slot that only waits was a thread, and lost whatever time it woke late. Now a job's time in a slot is fixed when the job comes, as on a remote core with a queue. No two jobs share a moment of a slot, none begins before it has come, and no result leaves early. A burnt pad still has a thread for each slot.
  This makes the emulation kinder to a stolen host than a real pad would be. That is right only if the pad's cores are elsewhere, which is what `wait` stands for.
- **Shared proofs.** Most firms are tiny, so the peak has about 280 tables a second, and their verdicts were a quarter of the process. Range proofs of up to ten tables now share one sum over the generators.
- **No cache of decoded results on eight lanes.** It held a fifth of a second at this rate, which is less than a job takes.
- **No locks.** The coordinator took the subscriptions' three locks after every event, and waited for any stream that held one. The thread that votes now brings it the demand.
- **Maps by row.** Handles were found in hash tables of millions, at two cache misses each. Now only the table is hashed.
- **Four packs at once.** After the rush, 8.7 million values had been packed at 153,000 a second by one thread. The gain by itself was not measured.
- **Verdicts.** With spare cores, slots still idled for up to 0.5 s at a time. I suspected the reserve of jobs. A log of idle slots showed the cause: when a line's rows ran out, only verdicts were ready, so 2,000 went out at once. They counted as busy slots while their arithmetic took seconds.

## On many machines

[`national` on `50d036e6`](national-with-faster-nodes.md) had all of this but `116a22b1`, and changes to every other role. From 130 to 185 s, all 14 honest operators kept 0.996 or more of their slots busy, and were within about 100,000 operations of each other. One had 38% of its machine stolen in a later sample.
At a sample during the flood, their coordinators had been busy for 31 to 64 s. The backlog ended at 221 s, and checkpoints were level about 10 s later. So the pad was the limit there.
In the next run, on `b4229b0e`, one host took 56 to 63% of its machine for two minutes. That operator kept 0.84 to 0.95 of its slots busy, and cleared the peak about 30 s after the 13 others. **That run missed its limits.**

## What was not kept

| Idea | Why not |
|---|---|
| A row's chain as one job | Tasks already were that. Whole programs as jobs [cost payslips](operator-tasks.md). |
| A table's graph kept implicit | Maps by row gave most of it, and the lanes, pages and reorganizations stay as they are. |
| Halved points on lanes | Halving an operand costs as much as the encodings that it saves. |
| Arithmetic on the Jacobi quartic, where encoding needs no root | About 4 us, computed. It needs new formulas with exceptional cases, in code that decides every byte. |
| Noting the tables that are in no pack, so that a want of an unfinished value reads no file of the index | Built, and dropped. It saved about a tenth of a core in one noisy run, and a mistake in it would leave a want unanswered. |
| Priorities in the slots' queue | A job that is passed there can be asked for later, and cannot be raised. |

## The order

Asked-for work already went before marked work. But statements had no lane, so they got nothing while payslips filled the slots. And a flood's reads of unfinished rows were all older than any statement, and so stood ahead.

These are **simulated**: `--example payday -- scenarios/national.toml --slots N`, which now pays on tables. Waits are p99 in seconds. The ideal is `scenarios/ideal.py`, whose statements never pass a payslip.

| Slots | Payslips: ideal, before, after | Statements: ideal, before, after | The slowest total: before, after |
|---|---|---|---|
| 960 | 7.0, 7.0, 7.0 | 7.0, 7.0, 7.0 | 46, 46 |
| 768 | 7.0, 7.0, 7.0 | 10.3, 20.3, 10.7 | 92, 92 |
| 576 | 7.0, 7.7, **9.9** | 43, 112, **11.2** | 118, 125 |
| 576, seed 77, which played no part in the design | -, 9.7, **12.4** | -, 120, **12.5** | 124, 128 |
| 480 | -, 16.1, 19.3 | -, 164, 19.4 | 180, 180 |

**The price is 2 to 3 s for payslips at an operator that they fill.** There are three rules (`9eef8b17`), and at 576 slots each is needed:

| Without | Payslips | Statements |
|---|---|---|
| A lane of 8% for statements that have waited 10 blocks | 7.7 | 46 |
| A lower priority for statements that are asked for late | 10.9 | 123 |
| Every footer counts as a total, however few its rows | 7.7 | 47 |

A lane that is always open was worse where every worker reads a statement, since it cannot keep up there. In `payday-quarter` it took payslips from 7.2 to 10.5 s, and statements from 79 to 96.
So it is shut while statements are more than its share of the recent work. With that, that scenario and three seeds of `rush` and `rush-mixed` have the same figures as before.

Totals and fundings keep their lanes, which open after 90 blocks. A total needs the payslips that nobody opens, so at 60% of the slots no order can give it 60 s.

## Checkpoints of a table

They were not built. In a rush hardly a table is complete either, since 83% of rows have sums for the year that nobody asks for. What is computed then is scattered, and must go by votes in any design.
In the model, a sound operator completes every block of `national` within 63 s. The real checkpoints lagged by 66 blocks, where they had by 215. So the cure for that run was speed, and [the bug](bugs/checkpoints-lag.md) stays open for longer rushes.
