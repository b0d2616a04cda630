# `payday-local` on tables, in turn with `45467612`

10 January 2027. Release builds of `45467612` and `e6b84b8e` ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else. The seeds follow from the second hash. The pad waited.
Tables, the new read path and the rest changed together, so this shows no change's gain by itself. Waits are p99, in seconds.

| Seed | 59064, old | New | 59065, old | New | 59066, old | New | Limit |
|---|---|---|---|---|---|---|---|
| Payslip | 7.7 | 7.8 | 61 | 9.0 | 10.2 | 8.0 | 7.5 |
| Statement | 16 | 88 | 136 | 69 | 72 | 37 | |
| Totals | 12 | 41 | 85 | 46 | 48 | 17 | 12 |
| Funded, median | 30 | 16 | 96 | 15 | 46 | 15 | |
| Funded | 57 | 51 | 168 | 58 | 124 | 40 | 22 |
| Old value | 11 | 78 | 130 | 54 | 105 | 36 | 0.5 |
| Drain | 32 | 25 | 71 | 25 | 47 | 22 | 30 |
| Gas a payment, thousands | 410 | 104 | 395 | 104 | 402 | 104 | 85 |
| Asks a request | 12.1 | 9.7 | 18.5 | 9.7 | 12.8 | 9.6 | |
| An operator's overhead, microseconds | 80 | 81 | 91 | 80 | 83 | 77 | 80 |
| Cores of all key nodes | 9.6 | 8.2 | 10.2 | 8.0 | 10.2 | 7.8 | |
| Cores of all gateways | 1.0 | 1.6 | 1.4 | 1.5 | 1.3 | 1.4 | |
| Processor seconds, with set-up | 5,629 | 5,448 | 6,527 | 5,339 | 6,214 | 5,208 | |
| Seconds that the host held cores back | 10 | 70 | 768 | 21 | 63 | 8 | |
| Violations | 4 | 0 | 2 | 0 | 7 | 0 | 0 |

- **No gain in the payslips' wait is shown.** The new median lies inside the old range, and the host spoiled the old run of 59065.
- **Gas fell to a quarter, and the median funding takes half as long or less.** A follower gets 723 bytes for a payment. Key nodes take a fifth less time, and gateways more, so the read path is far from the third that was aimed at.
- **The tails of other reads may be worse.** In each commit's quietest run, old values took 11 s before and 36 now, and statements 16 and 37.
- The old violations are [that record's false `unanswered`](bugs/given-up-reads-count-as-unanswered.md), as far as their kind shows.
- No run held its limits, and each named the benchmark as a bottleneck. All 38 nodes and their readers share the 32 cores, and the flood fills them.
