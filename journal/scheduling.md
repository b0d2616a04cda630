# Which operation goes next

2027-01-04. **Partly superseded by [payslips-first](payslips-first.md), [best-effort](best-effort.md) and [lanes](lanes.md).**

This is the first design. [Marks](payslips-first.md) and [quotas](best-effort.md) came later, and changed some of its numbers.

## The problem

A payment is 280 ms of pad, of which the payslip needs 205. Payday uses 61% of a 96-slot operator on average, but
large firms overlap for minutes, and then a queue forms. With six operators bad, the slowest honest one sets the
pace, so the order must be good and the same everywhere.

Unless they say otherwise, figures here are **simulated**: the real scheduler on a virtual clock, with no overhead
(`cargo run --release -p veilpay-scheduler --example payday -- FILE`). Waits are seconds from the due time, so the
floor is 8. Commit **152c965** has every option below behind `--order` and `--shortcuts`; the losers were removed after it.

## Four orders, over the whole of `payday.toml`

Each cell is payslip p99 / small-firm p99 / totals p99.

| Order | 64 slots | 72 slots | 96 slots |
|---|---|---|---|
| Ledger order | 344 / 344 / 345 | 131 / 129 / 130 | 36.9 / 35.6 / 35.3 |
| Demand first | **83** / 83 / 138 | **46** / 45 / 86 | **8.8** / 8.1 / 25.5 |
| Demand first, equal shares | 423 / 8.0 / 59 | 229 / 8.0 / 33 | 8.9 / 8.0 / 14.8 |
| Demand first, with the lane (kept) | 97 / 8.0 / 149 | 53 / 8.0 / 86 | 9.7 / 8.0 / 25.5 |

And on `overload`, payslip p99 / small-firm p99:

| Order | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `ideal.py`, which ignores totals | 22.7 | 30.6 | 14.8 |
| Ledger order | 41.7 / 41.4 | 57.3 / 57.5 | 31.5 / 31.4 |
| Demand first | 27.1 / 27.2 | 37.0 / 36.9 | 20.2 / 20.0 |
| Equal shares | 39.0 / 8.0 | 56.6 / 8.0 | 42.0 / 8.0 |
| The lane (kept) | 32.4 / 8.0 | 39.0 / 8.0 | 24.6 / 8.0 |

The lane costs everyone else 5 to 22% at p99, and it is the only order that is never bad. Equal shares is in fact the
best at 96 slots, where the backlog is brief, and four times as bad as the lane once slots are short. An operator that
has lost a quarter of its machines is exactly when the order matters, so the lane stays.

## What the first version got wrong

**Totals crowded out payslips.** The first lane gave 36.6 s on `overload`, above the limit of 35. A firm's totals are
17% more work, arriving just when its payslips are waiting. Now a request is put back by 40 times as long as it would
keep all slots busy (`patience`, [since counted in core-seconds](best-effort-window.md#patience-in-core-seconds)). A payslip is not moved at all, and with no backlog nothing is. The price is paid by
the largest firms' totals:

| `patience`, whole payday, 96 slots | 8 | 20 | 40 | 60 |
|---|---|---|---|---|
| Payslip p99 | 11.8 | 10.5 | 9.7 | 8.8 |
| Totals p99 / max | 18 / 90 | 22 / 118 | 26 / 130 | 30 / 137 |

**The lane opened too early.** Finality hides the first six seconds of any wait, so a small firm gains nothing by
passing others before then, and they lose. Opening the lane after three blocks took the p99 from 114 to 104 s at 64
slots, from 59 to 55 at 72, and from 11.1 to 10.5 at 96.

**Ageing undid the order.** I guessed that a minute was a fair age. But work that has aged goes first, and then the
operator is back in ledger order: at 72 slots the p99 was 147 s with 60 s of ageing, 124 with 150, 74 with 300 and 59
with 600. At 64 slots 600 s still gave 258, and 1,800 s gave 104. It is now 1,800 s. That is how long a handle that
nobody asks for, and its block's checkpoint, can lag in the worst rush. No two-minute scenario shows any of this.

**The bound on memory blinded the lane.** A full graph stops reading blocks, and with them the small firms' requests.
At 2 million operations, small firms waited 246 s at 64 slots. That rush needs 4.2 million; the bound is now 3.6 GB, about 8 million.

**"Small" cannot be one number.** With half a second of all slots as the limit, small firms were served on `overload`
but waited 32 s on a flatter rush (60 firms, Zipf 0.8). So the smallest tenants that together sent a quarter of the
recent work count as small too. That cured one of three seeds of that rush and left 22 and 25 s on the others. When the
smaller half of the firms is a third of all the work (Zipf 0.6), they still queue like everyone else.

## What only real runs showed

On `overload` the slowest totals took 56.9 s in one run and **61.6 s**, over the limit, in the next, where the simulation said 49.7 s with 1% of overhead.
The simulation always put a firm's request for its totals after its last payslips' requests. Real gateways put them in any order, and totals that came
first were charged for those payslips' work as well, and put back by 40 times that. With the totals first the simulation gave 62.1 s, and in random order 58.5 to 62.8 s.
A block's requests are now taken shallowest first, which gives 49.7 s in every order. Payslips lose what they had gained by the accident: 33.0 s at p99, not 31.3 to 32.2.
A real run then gave totals of 51.8 s and a payslip p99 of 33.6.

**Left as it is.** Over seeds 1 to 40 of `overload`, simulated, payslip p99 is above 1.5 times the ideal plus 3 s on one, and the slowest totals are above 60 s on 26.

| Seeds 1 to 40 of `overload` | Mean payslip p99 | Mean of slowest totals | Seeds with small-firm p99 over 9.5 s |
|---|---|---|---|
| `ideal.py` | 24.5 | | |
| Kept | 32.6 | 62.4 | 1 |
| No lane | 29.4 | 61.7 | 40 |
| A lane of a fifth of the slots | 32.1 | 62.4 | 26 |
| `patience` 100 | 31.5 | 71.3 | 0 |
| Small only up to 1.5 times the median tenant, or 0.25 s of all slots | 30.9 | 62.0 | 1 |

The last is 5% better here. But a crowd of tiny accounts could then lower the median, and so push real small firms out of the lane at almost no cost.

## Abuse

A tenant's size is the work it has sent, so requests cannot buy the lane. Many tiny accounts can fill the lane, but it
earns only half of the slots' time. Both are tests in `nodes/scheduler/tests/engine/order.rs`.

## Jobs

A job is a run of dependent operations of up to 300 ms, so a whole payslip is one message and its points are decoded
once. Unrelated small operations are packed up to 40 ms. Over NATS that put 98% of 96 cores into the pad
(`many-machines.md`), so no other sizes were tried.
