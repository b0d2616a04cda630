# Operators on shared machines, and why checkpoints lag

2027-01-08. This follows [the third national payday](rehearsing-payday.md#the-question-for-a-third-national-payday). Every run is emulated: workers sleep for the pad.

## The problem

With six operators bad, the slowest of the other 14 sets every wait. At 230 s of that run it had 1.2 million operations left, and the quickest none. Six to eight million operations had no checkpoint.

We had also read that all operators kept only 0.75 to 0.84 of their slots busy as the peak began. **That was wrong.** It was a mean over ten seconds, of which the first four had no backlog.
One operator was really short: it lost a fifth of its machine to other tenants, and kept about 0.86 busy.

## How much slack there is

This is `national`, **simulated**: the real scheduler on a virtual clock, with readers who all ask at once. The variants are in `e7cab723`, behind variables of the environment. Times are in seconds.

| | Payslip p99 | Statement p99 | Slowest total | Longest until a batch is complete | Most operations in incomplete batches |
|---|---|---|---|---|---|
| Limit | 9 | 15 | 120 | | |
| 0.995 of the slots | 7.0 | 7.0 | 78 | 78 | 6.6 million |
| 0.95 | 7.0 | 7.0 | 91 | 91 | 7.4 |
| 0.90 | 7.0 | 7.7 | 108 | 111 | 9.5 |
| 0.85 | 7.0 | 13.1 | **129** | 130 | 10.1 |
| 0.995, and each job queues for 0.2 s at the workers | 7.0 | 7.0 | 96 | 96 | 7.0 |
| 0.995, and long totals rank with unrequested work | 7.0 | 7.0 | 78 | 78 | 5.8 |
| 0.995, and totals are summed in parallel from 5 s, not 30 | 7.0 | 7.0 | 49 | 66 | 6.3 |

So operators did not cause that run's 80 s for payslips. The first limit that they would miss is the slowest total's.

## Checkpoints: not cured

I looked for something slow in signing or submitting, and found no sign of it. An operator without overhead lags nearly as much, for two reasons.

- A checkpoint needs its block's last operation, and unrequested ones go last. A backlog of two million is a thin layer over a minute of blocks.
- A firm that pays 500 workers a second adds 2.5 s to each of its running totals in each block. Those are serial, so their blocks wait even while slots are idle. In the fourth run, the oldest block without a checkpoint moved on by three in 23 s after the backlog had gone. I take a chain for the cause, and did not see it.

The table's last two rows gain about a tenth or less, and were not kept. The last doubles the extra additions, to 1.2 million, and would change the whole payday, which could not be run again. It is the first thing to try if the slowest total misses.

So key nodes must read about half of a flood by votes. That fits an operator's allowances. The real one spent 0.02 of a core on its costliest key node, at about 2,700 such values a second, and may spend 0.32.
With 5,000 a second and every fetch of the network at one operator, the benchmark's stand-ins took 0.13 to 0.16 each. Paths took 0.24 of the 1.0 that a gateway may have, at 5,000 a second each. A flood of 20,000 that all goes by votes was not run; in proportion it would take 0.15.

## Keeping slots busy

`veilpay-operator-bench --without-nats --trials reads --seconds 15` ran two versions at once, each on 8 cores together with its stand-ins. On each core a process of higher priority took a quarter of the time, in bursts of 2 to 20 ms.
That fills the cores, so it is harsher than the real run. Builds ran on the same machine, and **only the two rows of one run can be compared.**

| Run | Version | Slots busy | Payslip p99 | One asked for once final | Blocks' delay varied by |
|---|---|---|---|---|---|
| 1 | Before | 0.83 | 3.1 | | 2 s |
| | Slots do not wait for their arithmetic, and a standing reserve of up to 0.2 s (`e7cab723`) | 0.95 | 2.9 | | 2 |
| 2 | Only the first of those | 0.84 | 3.8 | | |
| | Both | 0.84 | 4.1 | | |
| 3 | A reserve of 0.1 s, and larger jobs of unrequested work (`c4ecfa51`) | 0.85 | 3.9 | 1.15 | 3 |
| | Blocks are taken in by slices (`6d20accc`) | 0.93 | 4.3 | 0.57 | 4 |
| 4 | Before | 0.65 | 5.8 | 1.32 | 3 |
| | Slices | 0.78 | **10.0** | **4.04** | **9** |
| 5 | Slices | 0.80 | 6.6 | 0.78 | 6 |
| | A block gets two thirds of the time, and the next is planned meanwhile (`885a97de`, kept) | 0.93 | 4.0 | 0.74 | 3 |
| 6 | Before | 0.78 | 4.2 | 1.13 | 3 |
| | Kept | 0.88 | 3.7 | 0.82 | 3 |

- **The spare jobs lasted 15 ms,** and 5 ms while small jobs drained the backlog. The coordinator often paused for 40 to 60.
- **A block stopped it for 0.2 to 0.6 s,** mostly on cache misses. The jobs queued for that went by the block before, which could take half as long. So the reserve alone gained nothing in run 2.
- **A longer reserve is no cure.** Each link of a chain waits behind it, and in the model 0.2 s cost the slowest total more than losing 5% of the slots.
- **Slices alone made things worse on full cores.** Results and new jobs came first, so slots did unrequested work while payslips waited in blocks that had not been taken in.
- In these runs old values by votes took 3 to 13 s at p99, against the benchmark's 6, and statements 8 to 21. They share a stream, and all fetches go to the one operator. On 24 shared cores they took 0.6 and 4.5.
- The larger jobs, the two halves of the last change, and one lock a job for decoded values were not measured by themselves.

With NATS and no time taken away, one run each of `6d20accc` kept 0.994 of the slots busy, kept up with a rush of 25 s at 55 us an operation (51 before), and failed over in 1.6 s.

The fourth national payday had `c4ecfa51`. Its operators lost 2 to 17% of their machines, and kept 0.90 to 0.99 of their slots busy at the peak, and 0.96 or more in the rest of the backlog. The slowest total took 111 s.
