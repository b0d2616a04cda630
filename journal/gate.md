# A gateway that finishes before it begins

2027-01-05

This continues [reads-that-cannot-collapse.md](reads-that-cannot-collapse.md). [The docs](../docs/reads.md#when-there-is-too-much) have the rules, and [the results](early-figures/round-3.md) every figure.

## The problem

`ramp` offers ever more old values beside payslips. At `5acd188` the network answered at most 7,500 a second. Beyond that, payslips starved. There were two causes.

- **Every call was worked on as it came.** Each thread took the pool's one lock, and a payslip's task waited in the same run queue as the crowd's.
- **Being slow made more work.** After 300 ms a reader calls a second gateway, and then a third. Each of those asked all 13 key nodes, though 9 answers are enough.

## The gate

Work for a caller now needs a turn. There is one turn for every two threads, replies come before new calls, and a turn begins only when its thread has nothing else to do.
A caller who waits for a turn is asleep, so the run queue stays short. A payslip needs no turn. It is recognized by its mark, which has a small lock of its own.

Only this design was built. The reasons against the others are arithmetic.

| Option | Why not |
|---|---|
| A pool and a lock for each class | The run queue would still be shared. |
| One task that owns the pool, with a bounded queue of calls | It bounds checking, but not writing replies, which costs more. A burst of answers would fill the run queue again. |
| Refuse a call after it has waited two seconds | A refused reader comes back, so traffic would grow with the backlog again. A sleeping one costs nothing. |
| Let the client say that it reads a payslip | Every client would say so. |

## Spare copies wait longest

The same idea serves twice. A hedged call stands 5 s further back in any backlog, by when the first gateway has usually served its reader. And a request in a backlog goes to the nine least busy key nodes,
and to the other four only a second later. Thirteen nodes then answer up to 13/9 as many requests. When there is no backlog, nothing changes.

We first meant to put hedged calls strictly last. But a reader whose first gateway has died has only hedged calls, and would starve for as long as the overload lasts.

## What it came to

All on 44 or 45 machines, with four-core key nodes. The figures are answers a second, during the step that offers so many.
Before the gate there are no figures by step. It gave 6,300 to 7,000 beyond its peak, on other machines, and payslips starved.

| Code | 7,500 | 12,500 | 20,000 | 30,000 | Payslip p99, and longest |
|---|---|---|---|---|---|
| First draft, with a turn for every four threads | 7,694 | 11,191 | 10,934 | 9,733 | 7.07, **30.6** |
| Second draft | 7,693 | 10,413 | 11,242 | 10,610 | 7.07, 7.12 |
| `79d7d53` | 7,596 | 9,689 | 9,866 | 9,643 | 7.07, 7.12 |
| `79d7d53`, on slower machines | 6,549 | 6,957 | 6,770 | 6,267 | 7.13, 7.36 |
| `6af079a`, on those, two seeds | 6,791, 6,668 | 6,638, 6,686 | 6,760, 6,310 | 5,496, 5,686 | 7.14, 7.21 |
| `79d7d53`, with each gateway on two cores of its eight | 7,743 | 9,819 | 4,615 | 2,087 | 7.31, 8.04 |

Each figure is from one run, and the two drafts were not kept. The second set of machines took about 30% longer for a seal, so we ran the older code on them too, to be sure that the fall was theirs.
On the first set, with two cores, the answers fall from 20,000 a second on, since each gateway then receives and refuses some 40,000 calls a second, and has little time left.
Payslips hardly notice, and the rate comes back by itself when the crowd thins.

## What failed, and wrong guesses

**A payslip can be ahead of its block.** In the first draft, a reader who saw its payment before the gateways did was refused by all three within milliseconds, and told to stay away for half a minute.
A call that is not served at once is now looked at again after a second, before it is refused.

**"A full gate should shed the hedged calls."** Then a reader with two bad gateways never gets in, as [an independent review showed](attacking-the-read-path.md#the-gate). The gate now refuses the newcomer (`6af079a`).
That seems to cost a tenth of the answers at over four times the capacity, where hedged copies then take most of its places.

**"`payday-quarter` collapsed for the same reason."** We could not show that. The old gateway kept up with a rehearsal of that flood on two cores, and the first collapse was never reproduced.
The run with the gate showed [two other faults](a-quarter-of-payday.md).

## What remains

- On one overloaded machine, `flood` is no better for old values, and on one seed of three much worse. There the readers' own verifying is short of cores. With a lying key node, asking nine first
  may make them verify more often. We did not separate that from the machine's noise.
- The gate knows no tenants, so while a gateway is short of processor time, all but payslips wait in one line. In `ramp` a firm's totals took 40 to 150 s.
- A caller who never waits for a reply, or who holds very many copies of one call open, can still slow payslips. A limit by address or connection in front of the gateway must stop that.
