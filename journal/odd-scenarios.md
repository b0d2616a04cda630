# Scenarios that nobody wrote

2027-01-04

**The problem.** Every scenario so far was written by someone who knew the design, and ran on one kind of machine.

## At random

`scenarios/odd.py` draws a small scenario from a seed: one firm or 120, batches of 1 or 200, a free pad, blocks of 250 ms
or 2 s, and faults that overlap or take a whole committee. Seeds 0 to 111 ran on eight-core machines, on `31787ba` and
the fixes below: 1.2 million operations and 90,000 requests. No answer was wrong, and nothing leaked or was lost. They found:

- **About one start in three failed.** Local ports were chosen below 32,768, and those machines give 16,384 to 32,767 to
  outgoing connections. The range is now read from the kernel (`1a01b23`), and those seeds were run again.
- **A key node that died at the start was reported after five minutes, as an operator that was not ready.** Beyond 30
  futures, `try_join_all` gives its results in order, so the error queued behind nodes that were waiting for the key.
- **Seed 34 ended with two unanswered requests.** It has two workers and 52 cheating draws. The benchmark made the cheats
  take turns, so they were still sending in the run's last second; all 13 key nodes had answered. The load was wrong,
  since it must be open loop. Cheats that are still waiting 30 blocks before the end now all go (`8f3623c`, `1087b6a`), which an
  [independent review](auditing-the-promises.md) checked. The seed was clean after each.

## What each fault costs a payslip

One run each on `8f3623c`, **emulated**, on eight cores: 800 payslips in 40 s, and the fault at 15 s (a reorganization at 20 s).
Unless the fault is theirs, six operators withhold throughout. No run had a violation.

| Fault | Payslip p99 | Max |
|---|---|---|
| Six operators, or four key nodes, with any of eight kinds of fault | 8.01 to 8.04 | 8.10 |
| A gateway killed, wiped, lying or equivocating, or two lying | 8.02 to 8.04 | 8.07 |
| The ledger killed for 1 s | 8.08 | 8.20 |
| A seventh operator wiped, and back after 2 s | 8.45 | 8.83 |
| A gateway paused, cut off or slow | 10.3 | 12.1 |
| Two gateways cut off or slow | 11.5 | 12.8 |
| One gateway withholding, and two | 11.9, 16.8 | 12.0, 17.0 |
| Six blocks shuffled, and dropped | 10.6, 13.7 | 10.9, 13.9 |

The committees hide their faults entirely. A dropped payment has to be made again, so its cost is the chain's.

**A silent gateway is the weak spot, and is not fixed.** A request's first call is a long poll, so silence shows only after
4.5 s, and the request is in no block meanwhile. One that withholds also passes the readiness probe, and is trusted again
and again. The next thing to try is a first call that is acknowledged at once, with a second gateway asked after a second
without that. It costs one more call for each request, and hasty moves have [fed an overload](gateways.md) before, so it
must be measured under `flood`.
