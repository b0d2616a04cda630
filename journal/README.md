# The journal

One entry for each key decision: the problem, the options with their numbers, and what we guessed wrong. An entry tells how things stood on its date.
[The docs](../docs/architecture.md) tell how they stand now.

## Reads

| Entry | Date | Superseded? |
|---|---|---|
| [A quarter of payday, and two more ways to collapse](a-quarter-of-payday.md) | 2027-01-05 | |
| [A gateway that finishes before it begins](gate.md) | 2027-01-05 | |
| [Reads that wait without asking again](reads-that-cannot-collapse.md) | 2027-01-05 | Its account of overload is superseded by [gate](gate.md) and [a-quarter-of-payday](a-quarter-of-payday.md) |
| [Attacking the read path](attacking-the-read-path.md) | 2027-01-05 | |
| [One proof for a request](one-proof.md) | 2027-01-04 | |
| [A payslip in seven calls, and pages that do not age](cheap-payslips.md) | 2027-01-04 | |
| [Direct reads, and sharing a node's time](direct-reads.md) | 2027-01-04 | Superseded, but for reading without the ledger, by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [Two bad gateways in under a second](hedged-reads.md) | 2027-01-04 | Superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [When a machine is short of cores](short-of-cores.md) | 2027-01-04 | Its rules for reads are superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [Gateways and the client](gateways.md) | 2027-01-04 | Superseded by [hedged-reads](hedged-reads.md), and then by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [Key nodes: nothing left to do after finality](key-nodes.md) | 2027-01-04 | Its polls and queues are superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |

## Operators

| Entry | Date | Superseded? |
|---|---|---|
| [An operator returns in seconds](catching-up.md) | 2027-01-05 | |
| [Attacking an operator's return](attacking-the-return.md) | 2027-01-05 | |
| [Strict priorities, and one kind of lane](lanes.md) | 2027-01-05 | |
| [Where an operator's time, disk and memory go](operator-costs.md) | 2027-01-05 | |
| [The operator's state, and reorganizations](operator.md) | 2027-01-04 | Its copying of the past is superseded by [catching-up](catching-up.md) |
| [Which operation goes next](scheduling.md) | 2027-01-04 | Partly superseded by [payslips-first](payslips-first.md), [best-effort](best-effort.md) and [lanes](lanes.md) |
| [Payslips, then statements and totals](payslips-first.md) | 2027-01-04 | Its order is superseded by [lanes](lanes.md) |
| [Deep chains and hot accounts](deep-chains.md) | 2027-01-04 | When a shortcut is taken is superseded by [lanes](lanes.md) |
| [Work that nobody paid for](best-effort.md) | 2027-01-04 | Its window is superseded by [best-effort-window](best-effort-window.md) |
| [A window that cannot jam, and copies of any size](best-effort-window.md) | 2027-01-04 | |
| [Overhead, and the highest rate of one machine](overhead.md) | 2027-01-04 | |

## The ledger

| Entry | Date | Superseded? |
|---|---|---|
| [The ledger: durable, on time, and no slower with age](ledger.md) | 2027-01-04 | Its mirrors are superseded by [replicating-the-ledger](replicating-the-ledger.md) |
| [A ledger that survives its leader](replicating-the-ledger.md) | 2027-01-04 | |
| [Replicas that half fail](replicas-that-half-fail.md) | 2027-01-04 | |
| [Nobody can hold up a block](sharing-the-producer.md) | 2027-01-04 | |
| [Sharing the ledger's port](sharing-the-ledgers-port.md) | 2027-01-04 | |
| [Following the ledger](following-the-ledger.md) | 2027-01-04 | |
| [Sending transactions, and repeating commands](sending.md) | 2027-01-04 | |

## Contracts and cryptography

| Entry | Date | Superseded? |
|---|---|---|
| [The contracts](contracts.md) | 2027-01-04 | Its gas and access list are superseded by [programs-and-grants](programs-and-grants.md) |
| [Programs, kept lists, permanent grants and quotas](programs-and-grants.md) | 2027-01-04 | |
| [Debts that outlast a pay, and runs that stop half way](debts-and-runs.md) | 2027-01-04 | |
| [Verifying the contracts, and each firm](verifying-contracts.md) | 2027-01-04 | |
| [The cipher: what each step costs, and why it is built so](cipher.md) | 2027-01-04 | Its proof for each handle is superseded by [one-proof](one-proof.md) |
| [Showing a sum without its parts](limb-sums.md) | 2027-01-04 | |
| [Cryptography in the browser](browser-cryptography.md) | 2027-01-04 | |

## Measuring

| Entry | Date | Superseded? |
|---|---|---|
| [The benchmark](benchmark.md) | 2027-01-04 | |
| [The baseline](baseline.md) | 2027-01-04 | |
| [Separate people, stalling gateways and pesterers](separate-people.md) | 2027-01-04 | Its time-outs are superseded by [hedged-reads](hedged-reads.md) |
| [Playing attacks in the benchmark](attacks.md) | 2027-01-04 | |
| [Scenarios that nobody wrote](odd-scenarios.md) | 2027-01-04 | |
| [Payday on many machines](many-machines.md) | 2027-01-04 | |
| [Running 37 processes, and leaving none behind](local-network.md) | 2027-01-04 | |

## Checks and reviews

| Entry | Date | Superseded? |
|---|---|---|
| [Faults and the checker](faults.md) | 2027-01-04 | |
| [Checking direct reads](checking-direct-reads.md) | 2027-01-04 | |
| [Checking the ported tests](checking-the-ported-tests.md) | 2027-01-05 | |
| [First use](first-use.md) | 2027-01-04 | |
| [The second review](second-review.md) | 2027-01-04 | |
| [The third review](third-review.md) | 2027-01-05 | |
