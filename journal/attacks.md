# Playing attacks in the benchmark

An attack has to hurt the network and not the benchmark, and the report has to show that it was real.
[The benchmark's page](../docs/benchmark.md#attacks) says what each one does. These are the choices behind it.

**Operators are asked which of the attackers' handles they hold.** An operator owes pad only for the attackers' operations that
it reached, and the ledger does not say which those are. Its own counters would, but then the check of the pad would compare an
operator's word with its word. A sample would be cheaper than asking for every vote, but an estimate that errs high would accuse an
honest operator. The votes are asked for before the meters are read, so that work done in between is paid and not owed.

**Attackers verify on threads of their own, at the lowest priority.** One answer to a `reader` holds 256 limbs from nine key nodes.
On the pool that honest people use, 600 of those a second would put every payslip in a queue that no real network has.

**Stuffing burns gas and no CPU.** A billion gas of real computation would also hold the ledger's one thread, and probably do more
harm. That was not tried: it tests how an EVM prices its instructions, where this attack tests who gets a place in a block.

## First runs

Both ran at the scenarios' full rates for a short time, with 1,500 workers, on a machine that was overloaded by builds. They show
that the attacks can be sent, and say little about waits.

| Attack | Sent | What it cost |
|---|---|---|
| `junk`, 3,000 a second from 2,000 accounts, for 15 s | 45,000 of 45,000 | 13,900 gas for each input, with its addition and requests |
| `chain`, 20,000 links a second, for 15 s | 300,000 of 300,000 | 4,900 gas a link |
| `reader`, 600 a second, for 8 s | 4,800 of 4,800 | No gas, and no gateway turned one away |
| `stuffing`, 3 a second, for 5 s | 15 of 15 | A billion gas each |

The ledger's limits did not have to change. With the pad off, the 411,100 operations of the first run were recorded in 53 s.
