# `payday-local` with faster nodes, in turn with `45467612`

10 January 2027. It follows [the comparison on tables](payday-on-tables-in-turn.md). Release builds of `45467612` and `b4229b0e` ran alternately, three times each, on a virtual machine that ran nothing else.
It had 32 AMD EPYC cores without AVX-512 IFMA, and allowed 20,000 open files. **The pad was emulated by waiting.** The seeds were fixed beforehand, and no run was dropped or repeated.

Each run was its own commit's `veilpay-lab bench --scenario scenarios/payday-local.toml --seed SEED --report r.json`, on the same scenario file. Waits are p99, in seconds.

| Seed | 46114, old | New | 46115, old | New | 46116, old | New | Limit |
|---|---|---|---|---|---|---|---|
| Payslip | 9.95 | 7.36 | 25.9 | 7.35 | 7.94 | 7.33 | 7.5 |
| Statement | 60 | 16.3 | 116 | 13.4 | 45 | 21.5 | 9, and 9.7 for 46115 |
| Totals | 20 | 9.9 | 76 | 12.8 | 19 | 10.4 | 12 |
| Funded, median | 36 | 14.6 | 78 | 14.7 | 32 | 14.6 | |
| Funded | 82 | 36 | 174 | 36 | 72 | 36 | 22 |
| Old value | 79 | 4.7 | 116 | 5.0 | 55 | 9.8 | 0.5 |
| Inclusion | 6.2 | 1.20 | 28.8 | 1.15 | 1.9 | 1.11 | |
| Drain | 31 | 20 | 55 | 25 | 28 | 20 | 30 |
| Gas a payment, thousands | 408 | 95 | 393 | 95 | 412 | 95 | 85 |
| Asks a request | 12.4 | 9.4 | 14.4 | 9.4 | 11.7 | 9.4 | |
| An operator's overhead, microseconds | 83 | 65 | 86 | 63 | 77 | 65 | 80 |
| Cores of all key nodes | 10.2 | 7.6 | 10.5 | 7.4 | 9.6 | 7.6 | |
| Cores of all gateways | 1.2 | 1.0 | 1.4 | 1.0 | 1.0 | 1.1 | |
| Cores of honest operators | 5.9 | 4.8 | 5.6 | 4.7 | 5.6 | 4.8 | |
| Cores of the ledger | 0.66 | 0.62 | 0.64 | 0.59 | 0.65 | 0.62 | |
| Cores of the benchmark's clients | 3.3 | 3.0 | 3.4 | 3.0 | 3.2 | 3.1 | |
| Processor seconds, with set-up | 5,961 | 4,752 | 6,411 | 4,644 | 5,626 | 4,806 | |
| Seconds that the host held cores back | 14 | 10 | 404 | 7 | 16 | 17 | |
| The benchmark was a bottleneck | Yes | No | Yes | No | Yes | No | No |
| Violations, all `unanswered` | 3 | 0 | 6 | 0 | 4 | 0 | 0 |

## What it shows

- **Payslips held their limit in all three new runs, and in no old one.** For every wait in the table, the worst new run beats the best old one.
- **No run held all its limits.** Statements, fundings, old values and gas missed in all three new runs, and totals in one.
- The whole takes a fifth less processor time, and a payment less than a quarter of the gas.
- Fundings took 36.0 s on all three seeds, which suggests a fixed wait and not a lack of cores. The cause was not sought.

## What it does not show

- **The size of the payslips' gain.** The medians differ by 2.6 s, but the old range is 18 s wide, because the host spoiled the old run of 46115. The other two seeds gained 2.6 and 0.6 s.
- Any change's gain by itself. Nodes, contracts and the benchmark changed together. The old benchmark was a bottleneck, so part of the old waits is its own.
- A gain for gateways, whose ranges overlap.
- A gain over `e6b84b8e`, which ran on another host with other seeds.
- That the old violations are all [false alarms](bugs/given-up-reads-count-as-unanswered.md). Only their kind was read.

## The operator alone: no result

`89a1d059` and `b4229b0e` ran alternately, three times each, on four cores of another such machine: `taskset -c 0-3 veilpay-operator-bench --without-nats --trials backlog --seconds 45`.
All six runs were stopped at 110 s, before they had written a report. That limit was a guess, and the logs were not kept, so it is not known whether they were slow or stuck. Each had used 166 to 184 processor seconds.
So [the operator's gains](an-operator-on-half-a-machine.md#what-each-step-gained) in that trial still rest on single runs that were not alternated.
