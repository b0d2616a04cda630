# Strict priorities, and one kind of lane

2027-01-05

This replaces the order of [scheduling](scheduling.md) and [payslips-first](payslips-first.md). [The docs](../docs/quotas.md#the-order-of-work) give the rules as they are now.

## The problem

In `rush-mixed` an advance that costs 0.2 core-seconds waited 48 s, and a 5,000-deep loop 63 s, because each stood behind every payslip and statement of the rush.
The order had grown one exception at a time: due times, `patience`, two lanes with different rules, and an escalation for sums. A request's place also depended on
which requests had reached the operator before it, since `patience` measured the work that it was the first to raise.

Unless they say otherwise, figures are **simulated**: the real scheduler on a virtual clock, with no overhead and free decryption
(`cargo run --release -p veilpay-scheduler --example payday -- FILE --seed N`). The floor is 7 s. An advance is counted until its check opens, one block before it is settled.

## Four orders

- **Before** is the old order, at **8cc3836**.
- **Strict** serves each priority in the ledger's order, and has no lanes.
- **Weighted** gives payslips most of the slots. All other requests get an eighth, which sponsors share equally, and unrequested work a hundredth. What one leaves goes to the others.
  It keeps the lane for small firms' payslips.
- **Lanes**, which is kept, is Strict with a bounded share for work that has waited.

Commit **ef86144** has the last three, behind `--order`. The design and its numbers were settled on seeds 101 to 130. The table is of seeds 71001 to 71040, or to 71020 for the last two
scenarios, which were first run after that. A cell is the mean and the range over seeds, and then in bold how many seeds miss the limit.

| Scenario | Figure | Before | Strict | Weighted | Lanes |
|---|---|---|---|---|---|
| `rush` | Payslip p99 above the ideal | 0.7 (0.0 to 3.3) **2** | 0.2 (0.0 to 0.7) | 4.8 (0.0 to 9.8) **28** | 0.7 (0.0 to 3.0) |
|  | Small firms p99 | 7.0 (6.9 to 7.0) | 7.9 (6.9 to 12.9) **12** | 7.0 (6.9 to 7.0) | 7.0 (6.9 to 7.0) |
|  | Statement p99 / ideal | 1.05 (0.96 to 1.24) | 1.06 (0.96 to 1.32) | 1.23 (1.03 to 1.63) **5** | 1.06 (0.96 to 1.32) |
|  | Totals p99 | 43.6 (28.2 to 53.4) | 40.8 (27.3 to 52.2) | 45.0 (26.4 to 55.5) | 40.8 (27.3 to 52.2) |
| `rush-mixed` | Payslip p99 above the ideal | 0.7 (0.0 to 3.3) **2** | 0.3 (0.0 to 0.8) | 4.9 (0.0 to 10.0) **29** | 1.3 (0.0 to 4.5) **6** |
|  | Advances p99 | 41.5 (29.2 to 53.1) **40** | 36.8 (22.4 to 51.3) **40** | 43.6 (30.3 to 54.7) **40** | 7.8 (7.2 to 12.9) |
|  | Slowest chain sum | 69.0 (42.0 to 84.5) **39** | 32.1 (7.0 to 42.0) | 51.6 (11.8 to 74.1) **15** | 32.2 (7.0 to 42.8) |
|  | Totals p99 | 44.4 (29.4 to 53.7) | 46.2 (32.7 to 56.1) | 47.4 (32.2 to 56.0) | 46.2 (32.7 to 56.1) |
| `outage` | Payslip max | 22.9 (21.9 to 24.4) | 21.1 (20.7 to 22.3) | 23.3 (21.3 to 26.5) | 22.7 (21.2 to 25.2) |
|  | Recovery | 17.5 (6.0 to 28.0) **12** | 16.3 (6.0 to 27.0) **8** | 16.2 (6.0 to 28.7) **10** | 16.3 (6.0 to 27.0) **8** |
| `overload` | Payslip p99 above the ideal | 2.3 (0.5 to 6.4) | 0.4 (0.2 to 0.8) | 11.6 (5.7 to 17.7) | 2.5 (0.8 to 6.6) |
|  | Small firms p99 | 7.0 (6.9 to 7.0) | 24.9 (8.0 to 42.2) **38** | 7.0 (6.9 to 7.0) | 7.0 (6.9 to 7.0) |
|  | Slowest totals | 73.3 (33.9 to 82.9) | 72.8 (37.4 to 82.9) | 53.5 (25.1 to 75.1) | 72.8 (37.4 to 82.9) |
| `deep-chains` | Payslip p99 | 7.0 | 7.0 | 7.0 | 7.0 |
|  | Slowest chain sum | 7.0 | 7.0 | 7.0 | 7.0 |
|  | Shared account p99 | 7.0 | 7.0 | 7.0 | 7.0 |
| `payday-wide` | Payslip p99 | 7.0 | 7.0 | 7.0 | 7.0 |
|  | Totals p99 | 7.2 (7.0 to 12.4) | 7.3 (7.0 to 13.2) | 7.0 | 7.3 (7.0 to 13.2) |
| `hostile-tenants` | Payslip p99 | 7.0 | 7.0 | 7.0 | 7.0 |
|  | Totals p99 | 7.0 (7.0 to 7.2) | 7.0 (7.0 to 7.4) | 7.0 | 7.0 (7.0 to 7.4) |
| `payday-full` | Payslip p99 above the ideal | 2.1 (0.0 to 15.0) **3** | 0.4 (0.0 to 1.3) | 13.8 (0.8 to 43.2) **19** | 2.4 (0.0 to 14.1) **3** |
|  | Small firms p99 | 7.0 | 9.4 (7.0 to 25.0) **5** | 7.0 (7.0 to 7.1) | 7.0 |
|  | Statement p99 / ideal | 1.21 (0.99 to 1.62) **2** | 1.32 (1.04 to 1.91) **4** | 1.84 (1.14 to 2.85) **13** | 1.40 (1.08 to 2.01) **6** |
|  | Totals p99 | 89.2 (61.7 to 116.2) | 144.9 (48.6 to 353.8) **10** | 126.5 (41.2 to 304.1) **10** | 88.8 (48.9 to 111.4) |
|  | Advances p99 | 83.5 (21.3 to 312.1) **20** | 64.4 (17.1 to 232.4) **19** | 10.9 (7.0 to 35.1) **2** | 7.2 (7.1 to 7.2) |
|  | Slowest chain sum | 37.8 (7.0 to 165.2) **5** | 8.0 (7.0 to 14.2) | 34.8 (7.0 to 159.2) **5** | 8.6 (7.0 to 25.8) |

Misses are not marked for payslips in `overload`, whose limit is for its own seed, or for totals in `payday-wide` and `hostile-tenants`, where the ranges show them.

**Weights cost too much, and buy too little.** Their eighth is taken all through a rush, mostly by statements, which is 4 s more for payslips. And in `rush-mixed` an advance gains nothing, since
it stands behind its own firm's statements. Only totals do better in `overload` and `outage`.

**Strict has the best payslip p99, and leaves the others waiting.** Small firms wait as long as large ones, and advances and totals wait for the rush to end.

**Lanes cost payslips what the old order did,** and 0.6 s more in `rush-mixed`, which is the price of the advances and loops.

## What is missed

- **`outage` recovers in more than 20 s on 8 of 40 seeds,** before any cost of restarting. New payslips pass old statements and totals. No order here missed less often, so payslips stay first.
- **`rush-mixed` is more than 3 s above the ideal on 6 of 40 seeds,** the hardest rushes. The lane for small firms and that for advances each cost about half.
- **Statements in `payday-full` are slower than before,** and miss their limit on 6 of 20 seeds, not 2. They now share their line with totals, which is what makes totals faster in `rush`. Strict misses it on 4.

## How it got there

All on the tuning seeds.

**A share that is always on costs too much.** Each percent of the slots adds about 0.2 s to the payslip p99 of `rush`. With 2% for statements, 1% for unrequested work and 6% for other requests,
`rush-mixed` was 3.6 s above the ideal, and 1.4 s with none. So a lane opens only for work that has waited.

**An advance and a statement cannot be told apart by cost.** The statement is cheaper. But a statement's program marks another value, and an advance's marks none, so the contract has already said which can wait.

**A loop needs a shortcut more than a share.** Serial, it needs half a slot for the whole rush, and a lane of 6% only just gave it 50 s. A shortcut used to be taken only when there was little covered work
of any kind. It now ignores work of a lower priority, and the slowest sum takes 33 s even with no lane. Lower priorities pay for that when slots are short: `deep-chains` on 9 slots has sums of 28 s, not 72, and totals of 43 s, not 17.

**Equal turns do not protect small firms' payslips.** With half of the slots shared equally among all waiting sponsors, small firms missed their limit on 19 of 30 seeds of `overload`, and payslips were 6.2 s
above the ideal, not 3.8. Letting in every sponsor, lightest first, gave 8.2. So that lane keeps its limit on who may enter.

**Totals belong beside statements, not before or behind them.** I guessed that they would be best served first, since a firm has only one such wait.

| Totals are served | `rush`: totals p99 | `rush`: statement / ideal | `payday-full`: totals p99 | `payday-full`: statement / ideal |
|---|---|---|---|---|
| After statements | 56 | 0.99 | not run | not run |
| Before statements | 51 | 1.33 | 89 | 2.07 |
| Before, unless over 600 workers | 50 | 1.31 | 213 | 1.22 |
| In one line, with one lane for both | 42 | 1.07 | 169 | 1.48 |
| In one line, with a lane for totals only | 42 | 1.07 | 100 | 1.52 |
| The same, and never summed in parallel (kept) | 42 | 1.07 | 96 | 1.35 |

Means of 30 and of 8 seeds. The last row surprised me. Summed in parallel, the largest firm's totals are 5,000 core-seconds that stand ahead of every newer statement. Left serial they take seven slots,
and the slowest totals of a payday still take 260 s on average, where they took 430 s.

## Real runs

All are of seed 71001, **emulated** (the pad waits), on 32 cores that had other work too. None had a violation. The first row's ideal payslip p99 is 7.0, so it is an easy seed for payslips.

| Scenario | Load average | Result, with the simulation's in brackets |
|---|---|---|
| `rush-mixed` | 15 to 58 | Payslip p99 7.06 (7.0), advances 9.1 (7.7 and a block), slowest chain sum 30.2 (29.5), totals p99 43.4 (41.6) |
| `hostile-tenants` | 23 to 79 under attack | Payslip p99 7.05, totals p99 7.08 |
| `rush-mixed`, twice before that | Over 200 | Payslip p99 44 and 42. Old values, which need no computing, took as long. |
| `outage`, twice | Up to 320 | Payslip max 106 and 77 (22.5), recovery 79 and 56 (12.2) |

In the last two rows the benchmark names the machine's load as a bottleneck. In the second run of `outage`, operators mostly had next to nothing to compute while 25,000 to 40,000 requests waited.
So those runs do not test the order, and **`outage` has not been confirmed on real processes.**
