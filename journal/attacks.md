# Playing attacks in the benchmark

2027-01-04

An attack has to hurt the network and not the benchmark, and the report has to show that it was real.
[The benchmark's page](../docs/benchmark.md#attacks) says what each one does. These are the choices behind it.

**Operators are asked which of the attackers' handles they hold.** An operator owes pad only for the attackers' operations that
it reached, and the ledger does not say which those are. Its own counters would, but then the check of the pad would compare an
operator's word with its word. A sample would be cheaper than asking for every vote, but an estimate that errs high would accuse an
honest operator. The votes are asked for before the meters are read, so that work done in between is paid and not owed.

**Attackers verify on threads of their own, at the lowest priority.** One answer to a `reader` holds 256 limbs from nine key nodes.
On the pool that honest people use, 600 of those a second would put every payslip in a queue that no real network has.

**The first forms were made for a network without quotas.** Stuffing then burned gas and no CPU, and every request went over the ledger.
[The last section](#against-quotas) says what replaced them.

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

## Against quotas

With quotas, an outsider's pad delays nobody. So each form was chosen again, by someone who had not written the defences, for what it costs
elsewhere: in the ledger's time, in every follower's reading, and in the operators' memory and disk. These are single runs of 15 to 18 s at the scenarios'
rates, with 1,500 workers and a pad that waits. The machine was overloaded by builds, so compare the costs and not the waits.

**Small programs do more harm than large ones.** The same attacks of `hostile-tenants` ran twice on all 37 processes, with no violation.

| Links in a program | Gas for a link | The ledger's CPU | Key nodes' CPU | Operators' CPU |
|---|---|---|---|---|
| 256 | 3,000 | 24 s | 76 s | 254 s |
| 1 (chosen) | 20,000 | 40 s | 101 s | 309 s |

In both runs the ledger's producer was short of CPU, and pay transactions waited 20 s for a block. The likely reason is that the ledger serves the smaller
transaction first, and each of 2,000 junk accounts sends a smaller one than a pay batch. Quotas do nothing about that. With junk alone, and a ledger that kept up, inclusion
took at most 1.2 s.

**Large inputs cost operators memory and disk.** Junk alone, 3,000 inputs a second for 15 s, on four operators:

| Bytes in an input | Payslip p99 | Inclusion p99 | An operator's peak memory | Its disk |
|---|---|---|---|---|
| 0 | 8.07 s | 1.2 s | 306 MB | 62 MB |
| 8,192 | 8.14 s | 1.9 s | 971 MB | 451 MB |

So the worst junk for memory is not the one that buys the most pad. It is `--junk-input-bytes` and not the default, since a whole scenario of it needs
about 40 GB on one machine. A limit on memory that holds for empty inputs says nothing about it.
The executor has since stopped taking inputs above 1,536 bytes, since no valid one is longer than 1,312. That form has not been measured again.

**An insider got five times its quota with folds.** A fold has a multiplication's pad, and the executor priced it as an addition. That was fixed.
An insider whose work is one chain also holds its block's covered checkpoint for Q seconds, not Q / slots. That was not measured, and
[the page on quotas](../docs/quotas.md#for-registrars) states it.

**Stuffing stays under the ledger's limit on time.** A transaction that overran would take the producer's time for free, but would be dropped and burn no gas,
which is not what the scenario asks for. At 60% of the limit all 18 were included, and the inclusion p99 of pay transactions was 1.2 s.

**Set-up has quotas of its own.** Adding its cost to the run's quota would need a second model of every contract, and a mistake in it would pass as slack. So the
registrar gives everyone an endless bucket, and replaces it when set-up is accepted. That costs seven more blocks.

## New attacks on the defences

An independent review started from each party in turn. Each finding was shown on the real state machine or contract, with a virtual clock.
None was played on running processes, so the waits compare orders of work and are not measurements.

| Who | Attack | What it did | Now |
|---|---|---|---|
| Anyone with gas | Requests a firm's public handle on the ledger. Every advance publishes one. | Key nodes charged it to the firm, as covered. A worker's statement was sealed after all 8,000 such requests. | Fixed: public handles have a share of their own, as at gateways. It is sealed after 113. |
| A contract without quota | Emits operations that are computed already. | They take no slot, so the 2% share was never spent, and the operator read 2,048 from disk before every covered job. All 100,000 were read during 400 covered operations. | Fixed: while covered work runs, repeats have a share of their own, about 10,000 a second on 96 slots. |
| An insider | Marks 256 old handles in one program, for 5 core-milliseconds. | For 2.6 core-seconds, 512 programs pushed every mark out of a key node's memory. A payslip then waited 10 s behind its firm's other reads, and not 20 ms. | Priced: each mark beyond a program's operations costs an addition, so this takes 655 core-seconds. |
| An insider | Reads each of its marked handles four times. | The awaited lane goes before all other reads. With 2,048 marks, another firm's statement waited for all 8,192 reads, 20.5 s, and 0.9 s without the marks. | Fixed: the covered lane may always have 256 limbs with the workers, beside 4,096 of awaited reads. The statement takes 0.9 s. With both lanes flooded, covered reads got 240 of 4,000 answers. |
| An insider that refills by more than 1 | Keeps one slot busy with a chain, and hangs the rest of its refill on the chain's end. Then it marks and requests all of that. | With Q = 10, a refill of 3 and 8 slots, 327 core-seconds came due at once. A payslip outside the small sponsors' lane waited 41 s, where Q / slots is 1.25. With a refill of 1 it waited 1.1 s. | **Open,** and stated for registrars. A due time could count from when an operation became ready. |
| A bad gateway | Keeps 2,048 copies of a reader's request waiting to be screened at an honest gateway. | That reader's own request for an old value is refused as `rate_limited`. New payslips skip screening. | Fixed: all copies of a request have one place in their reader's queue. The reader's other request is among the first three screened. |

The first fix leaves strangers able to delay a firm's public decryptions, and so its advances, and gives them one share for each firm that has a public handle.

The covered lane's share is a number of limbs with the workers, and not a rate. So it needs no setting for the machine's speed, and the order within each lane is
still common to all key nodes. A backlog of payslips drains 6% more slowly under a covered flood, and by arithmetic 12% at worst, with the widest requests.
Gateways do not have this fault: each class has its own calls to key nodes, and gas and memory are shared by grantor.

A small limit on the copies of one request was rejected. A bad gateway that is called first knows the request 300 ms before the next gateway does, and could fill
that limit for nothing. So a newcomer pushes out an old copy. What remains is that the reader's call waits behind up to 2,047 copies of that same request, and that
a stream of them that outruns screening can push it out. Closing that needs the reader to sign its lists of grants.

**Tried by reading, and nothing found.**

- Shedding a debt: through unused operands, programs that only mark, one handle from two programs, loans, kept lists, and a parent that is paid or recorded.
- A worker who makes the firm's next pay dear or best effort. A pay builds on the last advance alone.
- Making shortcuts multiply an insider's work. A link is bypassed once, and only while slots are idle.
- Raising best-effort work by a mark, a request, demand or escalation, and faking demand with four key nodes.
- Using up a payslip's four awaited reads with another's signed request. A replay has the same id.

**Not tried:** bad operators, the ledger, and the nodes' HTTP servers.

**A pair of requests gives no new right.** The contract, the protocol's crate, the checker and the SDK hash a pair alike. Each takes the request's own hash from its
fields, holds the signer against that request's reader, and refuses any place but 0 and 1 and any length but 65 and 98. The pair's type hash keeps it apart from
every other message, and the id does not depend on the signature, so neither form can be replayed as the other. A key node skips the check only for an equal
signature and partner. A reader who signs a pair approves both halves, and each has its own key and expiry.
