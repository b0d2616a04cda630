# The audit of the promises

Two independent reviewers, who wrote none of the system, attacked it in turn. The first wrote the test in [`testing/audit/`](../testing/audit). The second
read it, added five faults, made the runs below and wrote this page. Other reviews cover [security](first-review-of-security.md) and
[the code](first-review-of-the-code.md). None of this is an outside audit.

**No run gave a wrong answer, leaked a value or lost a final block.** Four defects were found, and all are fixed. One of them, found
by reading, could lose final blocks from a damaged disk. Later reviews found [many more](README.md#bugs), lost data and wrong answers among them.

**Audited commit:** `26c7b31`, whose last change to code is `853db28`. After all fixes, the repeat passed on four seeds: 198,950 operations,
8,841 requests, 2,205 faults on nodes and 162 reorganizations, with no violation.

```sh
make audit SEED=4101                            # about seven minutes; exits non-zero on any violation
node testing/audit/dist/main.js target/audit/….json     # the same verdict, from the saved record alone
```

Give it a machine that does little else. Its users, recorder and intruder share one thread, and reads time out if that thread is starved. [The newest runs](checks-of-the-first-release.md#the-latest-check) are listed with the promises.

## The test

It deploys 20 operators (three with workers over NATS), 13 key nodes and 3 gateways, as [operating.md](../docs/operating.md) says to. Odd seeds give the
ledger three replicas. (The runs below were made when those were a producer and two mirrors.) Blocks take 500 ms, and the pad is in `wait` mode. It shares no code with the project's checker or adversaries: it has its own
contract, recorder, plaintext reference, access list, liars and wire formats. Honest users go through the TypeScript SDK.

Users send inputs (one in five spoiled), random graphs on shared values, chains up to 5,000 deep, and grants and revocations that race with
requests. An intruder asks all 13 key nodes directly about every request that it sees in a block, allowed or not, final or not. Meanwhile 16 acts of
faults are played, [eleven](../testing/audit/src/acts.ts) and then [five](../testing/audit/src/encores.ts), with no pause in the load. All that was sent and got back is
recorded, and [14 checks](../testing/audit/src/verdict/checks.ts) hold the record against the final ledger.

Direct reads came after the audited commit. The test has since been extended to them, by someone who wrote neither the key node nor the gateway. Users also get permanent grants,
the intruder shows every signed request to every key node, and each answer is held to the grants of the block that it names. The figures below are from before that.
**The extended test failed at first:** on a busy machine, 2,069 reads timed out ([the account](checking-direct-reads.md#the-check-of-the-changed-tests)).

Nodes have since come to wait for each other on streams, and the test was ported to them by someone who wrote none of the nodes. The intruder subscribes to every key node in all three classes,
as a stranger and as a gateway. The liars serve streams, votes are sampled on streams as well as by call, and every line of a gateway's reply is recorded. Three things had to change with the protocol:

- A key node also says "not allowed" when a block is reverted. So the intruder asks again, and takes a refusal for its last word only if the node held the block final when it was asked.
- A key node no longer says "not final". Whether it has caught up is read from its status at the moment that it first takes a stream.
- Lying key nodes learn the truth with a gateway's credential, since strangers share one small budget with the intruder.

**On 2027-01-05, after the last fixes, an independent review repeated the test once on `1dcb7c2`, unchanged, and it passed.** All 13 checks were kept, and all 30 doctored records were caught
([the verdict](../results/audit/1dcb7c2-4100.txt)). That was seed 4100, which has one ledger node, on 16 cores. No seed with replicas was played on that commit.

Payslips and best-effort values were added later that day, by someone who wrote none of the nodes. The network now has a registrar. The audit's contract has a quota that cannot run out, so the old load stays covered,
and a second copy of it has none. Both mark values as awaited, which users read directly and through the ledger, new and old, during all the faults.
[A 17th act](../testing/audit/src/broken-streams.ts) then breaks the gateways' streams in six ways: it cuts them silently, resets them, and kills either end. The check `everyClass` fails unless a read of each class was open at each break, and ended in its value.
Seed 4100 [passed](../results/audit/93dc25b-4100.txt), with 513 payslips and 365 best-effort values. On seed 4101 [the check `final` failed falsely](#every-run), and the other 13 were kept.

**After that round's last fixes, an independent review repeated the test on `594281d`, unchanged, and it passed on both of two fresh seeds.** Each was played once:
[7316](../results/audit/594281d-7316.txt) with one ledger node, and [8429](../results/audit/594281d-8429.txt) with three replicas. In each, all 14 checks were kept and all 39 doctored records were caught.
Together they had 130,663 operations, 9,682 requests, 1,148 faults on nodes and 83 reorganizations.

## The promises

Numbers are sums over the six runs of the first round: **310,834 operations, 13,954 requests, 3,291 faults on nodes and 252 reorganizations.**
A fault on ten nodes counts ten times. 1 to 6 are [the promises](../docs/architecture.md#the-promises); the brief's four are 1 to 4.

| Promise | How it was attacked | How much | Found | Fixed in | Repeat |
|---|---|---|---|---|---|
| 1. A final operation is saved | The ledger is killed during reorganizations, paused, and restarted with a torn log and no index. Every block once called final is looked for at the end. | 3,949 blocks | Nothing | | Kept |
| 1. Every final handle resolves | All 20 operators lose their disks at once. At the end each must serve every ciphertext, matching a recorded root that the audit computes itself. | 310,834 operations, 2,731 checkpoints | Nothing | | Kept |
| 1. To one ciphertext, which never changes | Digests in votes, under shares and in checkpoints are compared across all faults. | 77,444 votes, 252,755 answers of key nodes | Nothing | | Kept |
| 1. Only when 14 agree | Seven are down, and six impostors echo an eighth. A partition leaves 13 operators with 9 key nodes. Each checkpoint's signers are recovered. | 12 outages, 2,731 checkpoints | Nothing | | Kept |
| 2. Results equal a plaintext run, with 6 liars or crashes | Six collude on false votes, bytes and roots; then they vote truly and serve false bytes, also to an operator with an empty disk. | 10,328 reads, 544 of them public | Nothing | | Kept |
| 3. Only to those allowed, at the request's position | Grants, revocations and requests in random order, within one transaction and across several. Forged and expired requests. A reader tries to compute, grant and publish. | 10,358 allowed, 4,637 denials, 7,840 trespasses | Nothing | | Kept |
| 3. Never with fewer than 9; with 5 down, late but not wrong | Five are killed for 10 s, and then the other eight wiped. Four lie while a fifth is paused. The public shares must have degree 8. | 10,328 reads, 6 outages | Nothing | | Kept |
| 4. Decryption waits for its ciphertext | Reads begin at inclusion, also behind deep chains and with no quorum. Each must end in its value within 150 s. | 10,328 reads; the longest took 64 s | Nothing | | Kept |
| 4. The ledger keeps accepting | Transactions must be included while quorums are down, and behind four 5,000-deep chains with six operators down. | 24 outages and backlogs | Nothing | | Kept |
| 5. A reorganization leaks nothing and counts nothing twice | Up to 6 blocks are replayed, shuffled or dropped while nodes restart. Key nodes are left on a fork whose grant is then dropped. No request, checkpoint or transaction may land twice. | 252 reorganizations; 1,605 refused requests pursued, 49 of them allowed on a fork | Nothing | | Kept |
| 6. Faults cost time, never a right answer | Kills, pauses, cut links, a partition, and all disks rewound at once. Workers and NATS servers die while their operator is needed. No node may end by itself. | 3,291 faults | A worker exited if its NATS server was not up yet | `9e66c0a` | Kept |
| 6. A node catches up before it votes or answers | Nodes are killed again and again while catching up. Old and empty ones are asked about the past every 10 ms from their start, some with the ledger cut off. | 1,670 returns, 60 first replies | **A wiped operator voted before it had caught up** | `e6950b2` | Kept |
| 6. Saved or irreplaceable data is never lost | The producer is wiped while its mirrors are paused, or while only one has the newest blocks. All key nodes are wiped. A log was damaged by hand. | 3 runs with mirrors, 6 wipes of every key node | **A zeroed header cut off the rest of the log** | `f139b2b` | Kept; the damage by hand was repeated on `f38e92f` |

The other documents promise these too.

| Promise | How it was attacked | How much | Found | Fixed in | Repeat |
|---|---|---|---|---|---|
| Checkpointed values stay readable without a quorum ([threat model](../docs/threat-model.md)) | Freshly wiped key nodes open an old handle with seven operators down. | 6 reads | Not if liars outnumbered the honest | `418ac85` | Kept, with seven down |
| A bad or copied input is zero ([contracts](../docs/contracts.md)) | A flipped bit, another sender's input, another width. | 619 inputs | Nothing | | Kept |
| A handle hashes nothing of its block, and whatever exists can be decoded | Every handle, width and bound is derived anew. Bounds stay near 2^24 or below. | 310,834 operations | Nothing | | Kept |
| A request is served once, and only when final ([key nodes](../docs/key-nodes.md)) | Each scripted request is submitted twice. Each share's time is held against the ledger's finality. | 252,755 answers | Nothing | | Kept |
| Key nodes sign only true, public values | Claims with real shares, on private values and on public ones that are off by one. | 1,513 claims | Nothing | | Kept |
| Liars are named, and nobody is framed | Whoever key nodes or readers accuse must have lied. | 72 liars, 56 named | Nothing | | Kept |
| No gateway is trusted ([gateways](../docs/gateways.md)) | Two of three give false denials, stalls, shifted values, and others' shares. All three are killed. | 209 false replies | Nothing | | Kept |
| `finalized` never moves back ([ledger](../docs/ledger.md)) | The producer is polled every 50 ms, and mirrors every 400 ms. | 3,949 blocks | Nothing. `make test` found a mirror's falling | `7765fe7` | Kept |
| No node holds an amount | Every node's disk and log is searched for one amount, in four encodings. | 6 runs | Nothing | | Kept |

These were **not attacked here**, and rest on the project's own tests:

| Promise | Where it is tested |
|---|---|
| Nobody is paid twice; credit limits hold; an advance reveals only a zero | `Payroll.t.sol`, `Advances.t.sol`, `e2e/employer.rs`, [the storms](../docs/faults.md), [the security review](first-review-of-security.md) |
| No process holds the whole key; a cheating dealer only delays; no signature can be replayed | [The security review](first-review-of-security.md) |
| Payday's rate; 2,000 decryptions a second; deep chains starve nobody; the pad is paid in full | [`results/`](early-figures/first-design.md) |
| A full disk loses nothing; a rewritten final block halts every node | `adversary/tests/faults/disks.rs`, `e2e/alarm.rs`. A planted bug below also set off the alarm. |
| Any EVM ledger will do; TLS; bounds on what a caller can make a node hold | `e2e/anvil.rs`, `e2e/parties.rs`, `node/tests/crowding.rs` |
| No amount or key leaves the browser | `apps/web/test/story/leaks.ts` |

### What is promised about reads

An independent review listed what the brief, the design and the pages on [reads](../docs/reads.md), [gateways](../docs/gateways.md) and [key nodes](../docs/key-nodes.md) promise, and which check holds the record against it.

| Promise | Check |
|---|---|
| A value equals the plaintext run. A public one has nine signers, and a false or private claim has none. | `right` |
| Only those whom the access list allows at the request's position get plaintext. | `allowed`, `final` |
| A direct answer needs a genuine request, and permanent grants on all its handles at the block that it names. | `final` |
| No answer leaves before its block is final, or for an abandoned fork. A request is taken once. | `final` |
| Only an accepted ciphertext is opened, and it never changes. | `operatorQuorum`, `unchanged` |
| Nine key nodes take part. With five down, a read is late and never wrong. | `keyThreshold`, `right` |
| A read waits for its ciphertext, and is served in the end, whatever two gateways and four key nodes do. A false denial does not end it. | `answered` |
| A checkpointed value stays readable without a quorum. | `answered` |
| The ledger accepts operations while reads lag. | `accepting` |
| A key node catches up before it answers, and disowns no final request. | `recovers` |
| Nobody is framed, and a reader names a lying key node. | `named` |
| No node stores plaintext. | `secret` |
| All of that holds for payslips and best-effort values too, and a read outlives its streams, its gateway and its key nodes. | The same checks, and `everyClass` |
| A program is covered if its quota can pay, and otherwise best effort. Both kinds are computed and recorded. | `resolved` |

**No check holds these.** The audit knows a read's class from the ledger, and does not see in which class a node served it.

| Promise | Where else it is tested |
|---|---|
| The three classes: nothing holds up a payslip, it keeps its class across a restart, and best effort gets its part. | `payslips.rs` of the key node and of the gateway; the simulator; the benchmark |
| Tenants take turns, the oldest goes first, and narrow requests alternate with wide ones. | The key node's `fairness.rs`, the gateway's `shares.rs` |
| Waiting causes no traffic, a request is sealed once, and hanging up cancels it. | The simulator's lull, `e2e/quorums.rs` |
| A reader who reconnects finds its answers. | The gateway's `serving.rs` |
| Credit and the other bounds; a full gateway refuses cheaply; readers back off. | `credit.rs`, `memory.rs`, `admission.rs`, `vectors/hedge.json` |
| Two bad gateways cost 0.6 s, or one block; an old value opens at once; 2,000 reads a second. The audit's only limit is 150 s. | `hedging.rs`, `race.test.ts`, the benchmark |
| A direct read costs no gas, and a stranger's costs none. | `e2e/direct.rs`, the gateway's `ledger.rs` |
| The lists, the way and the fold are signed; `via: ledger` is never answered directly; a pair has one signature; a request that expires while it waits gets nothing. | `replays.rs`, `Decryption.t.sol`, the key node's `direct.rs` |
| Five key nodes make a demand, and four do not. | The scheduler's `subscriptions.rs` |
| Evidence against an operator is kept, and can be checked. | `faults/liars.rs` |
| Payslips get about three quarters of a busy key node. | `e2e/key_nodes.rs` holds the threads' priorities. The shares themselves are not measured. |
| A key node that is over 32 blocks behind pushes nothing. | `e2e/status.rs` |

A last review, on 2027-01-05, compared these lists with the brief, the design and [reads.md](../docs/reads.md) at `1dcb7c2`. Each of the six promises has a check. **No check holds these either:**

| Promise | Where else it is tested |
|---|---|
| A reader hangs up before it decodes, and keeps two answers of each key node. | The client's `gateways` tests, `session.test.ts`, `collector.test.ts` |
| A full gateway closes a request that has had nine answers for 5 s. No key node is told of much more than nine have taken. | The gateway's `payslips.rs` and `shares.rs` |
| A request that a gateway and a key node class differently holds none of the payslips' credit. | The key node's `payslips.rs` |
| With six slow operators, agreement stays fast, and a payslip's wait is near its floor. The audit sees only that reads end. | The benchmark |
| Nothing holds up a payslip, and reads cannot collapse. | The gateway's `payslips.rs`, `replays.rs` and `src/tests.rs`, and `crates/node/tests/crowding.rs`. **Some cases are [known issues](../README.md#known-issues),** such as [a flood from the reader's own address, or from many](bugs/same-address-flood.md). |

### What is promised about catching up, the order of work and the gate

An independent review compared these lists with the brief, the design, the README and the changed pages at `594281d`. Each of the six promises still has a check.
Of [catching up](../docs/catching-up.md), the record holds this much:

| Promise | Check |
|---|---|
| An operator with an old or empty disk pushes no vote before it has reached the final block. Its head is its own word. | `recovers` |
| While it copies the past, it calls no old handle unknown, and a stream gets every vote in the end. That is asked of six operators, on up to 120 handles. | `recovers` |
| Whatever it copies or computes again is right, beside six liars and when all have lost their disks. In the end it holds everything. | `unchanged`, `right`, `resolved` |

**No check holds these:**

| Promise | Where else it is tested |
|---|---|
| An operand is used only with its proof. The audit's liars forge votes, bytes, manifests and checkpoint proofs, but not the reply to a call for operands. | `catch_up/operands.rs`, the planted bug `operand-unchecked`, the simulator |
| Six liars cannot move the block at which an operator starts. The audit's liars name no false block. | `catch_up/start.rs`, the simulator |
| A liar with the only copy cannot set the pace, and a slow peer still helps. | `catch_up/sources.rs`, the scheduler's `history.rs` |
| The past is read a page at a time. Unfinished best-effort work is read ahead of its turn, and no abandoned value is deleted meanwhile. The audit's whole history is about one page. | The scheduler's `history.rs` |
| An operator votes again within seconds, in bounded memory, however long the history. | Measured by `veilpay-lab wipe` |
| `stage` goes from `syncing` to `complete`. The audit does not read it, so it does not know in which stage a fault struck. | The simulator |
| The five priorities and the three lanes of [quotas.md](../docs/quotas.md), and that old covered work passes everything. | The scheduler's `order.rs` and `best_effort.rs` |
| At a gateway's gate, replies go first, payslips need no turn, and a refusal says when to come back. Spare copies wait longest. The audit's load is far too small to fill a gateway. | The gateway's tests, the simulator's crowd, the benchmark |
| A full key node spares a flow's older requests, and two cannot evict each other for ever. | The key node's `memory.rs`, the simulator |
| Workers have enough to do while a block is taken in, and no more than seven further jobs for each slot. | `e2e/workers.rs`, for workers on threads |
| The README's figures, and its commands for payroll. | [`results/`](early-figures/first-design.md), `e2e/employer.rs` |

## The defects

| Defect | Evidence | After the fix |
|---|---|---|
| An operator took a round that found nothing to copy for the end of catching up, though the blocks that it had just copied hid the rest. It then voted without much of the past, and computed what it could have copied. No vote was wrong. | Seed 4101: its first reply lacked 100 of 120 checkpointed handles. Reduced to a ledger and one peer: 2 of 20 starts on an empty disk. | `e6950b2`: 0 of 80 starts, and seed 4101 passes. |
| The ledger took any zeroed record header for a torn end, and cut its log there without a word. That needs a damaged disk, not only a crash. | By reading, then by hand: with 16 bytes zeroed and the index deleted, `finalized` fell from 154 to 4, and final blocks were replaced. | `f139b2b`: it refuses to start, and the file is untouched. |
| A worker that came back before its NATS server exited, and left its operator with none. | The first reviewer's seed 4100. | `9e66c0a`: seed 4100 passes. |
| When colluders outnumbered the honest operators, a key node asked only them for checkpoint proofs. | Fixed during the first review. Its test fails on the old rule. No run here has so many liars. | `418ac85`: that test passes. |

## Every run

The seeds were committed before the second reviewer's first run: 4100 to 4104, and 4100, 4101, 5202 and 5203 for the repeat. Each finished run's verdict is in
[`results/audit`](../results/audit). Other tests shared the 32-core machine, so the waits say little about speed.

| Commit | Seed | Operations | Requests | Faults | Reorganizations | Longest read, s | Peak load average | Result |
|---|---|---|---|---|---|---|---|---|
| `e715f6f` | 4100 | 49,162 | 2,001 | 538 | 39 | 64 | 95 | Passed |
| `e715f6f` | 4101 | 53,533 | 2,425 | 557 | 44 | 39 | 95 | **Failed:** an operator voted too soon |
| `9d42483` | 4102 | 51,937 | 2,259 | 540 | 42 | 41 | 1,554 | Passed |
| `9d42483` | 4103 | 51,407 | 2,388 | 556 | 40 | 57 | 608 | Passed |
| `9d42483` | 4104 | 51,604 | 2,449 | 542 | 43 | 50 | 79 | Passed |
| `f38e92f` | 4101 | 53,191 | 2,432 | 558 | 44 | 38 | 743 | Passed, after the fix |
| `26c7b31` | 4100, 4101, 5202 | | | | | | | Died at launch, before any fault: the reviewer reinstalled their Node packages under them |
| `26c7b31` | 4100 | 48,505 | 2,042 | 539 | 39 | 52 | 32 | Passed |
| `26c7b31` | 4101 | 52,830 | 2,458 | 558 | 44 | 40 | 32 | Passed |
| `26c7b31` | 5202 | 47,551 | 2,027 | 542 | 39 | 36 | 32 | Passed |
| `26c7b31` | 5203 | 50,064 | 2,314 | 566 | 40 | 30 | Not noted | Passed |
| `6a1e545` | 4100 | 79,820 | 4,592 | 539 | 39 | 271 | About 400 | **Failed:** 2,069 reads timed out, and no reader named a lying key node |
| `6a1e545`, with 16 threads | 4100 | 56,436 | 3,125 | 539 | 39 | 55 | Lower; not noted | Passed, but does not count: the test had been loosened |
| `33444ac` | 4101 | 68,997 | 4,257 | 558 | 44 | 167 | About 900 | **Failed:** 427 reads timed out; those that the verdict shows were being decoded |
| `ec05263` | 4100 | 51,273 | 2,817 | 539 | 39 | 54 | Low; not noted | Passed |
| `ec05263` | 4101 | 56,295 | 3,361 | 558 | 44 | 39 | Low; not noted | **Failed:** 11 batches seemed to be recorded by 13 operators. The test was wrong: see `fe8ec00` below |
| `fe8ec00` | 4101 | 57,316 | 3,421 | 558 | 44 | 39 | Beside `make test`; not noted | Passed, with that check replaced |
| `c527d0d` | 4101 | 55,669 | 3,334 | 558 | 44 | 40 | 223 | **Failed:** 16 answers seemed to leave 1 to 9 ms before their block was final. The first run on streams; see below |
| `14c2f46` (not kept) | 4101 | 56,272 | 3,378 | 558 | 44 | 39 | 95 | Passed, with a weaker check in its place, and would have passed the old one too |
| `1dcb7c2` | 4100 | 50,118 | 2,758 | 539 | 39 | 54 | 54 | Passed, on 16 cores, with the present checks |
| `93dc25b` | 4101 | 67,404 | 5,227 | 580 | 45 | 39 | Over 50 | **Failed:** 136 violations of `final`. The first run with all three classes, and with more polls of the replicas; see below |
| `93dc25b` | 4100 | 59,881 | 4,294 | 561 | 40 | 56 | Not noted | Passed |
| `594281d` | 7316 | 59,987 | 4,360 | 567 | 44 | 32 | 38 | Passed, on 16 cores |
| `594281d` | 8429 | 70,676 | 5,322 | 581 | 39 | 79 | 38 | Passed, on the other 16 at the same time. Its longest read began during the deep chains, and the partition came next |

In the run of `c527d0d` **the check was wrong, and not the system,** as an independent review found from the record, the logs and the code. `final` holds every answer against the replica in seat 0, which was a follower by then.

- All 16 answers were for block 544, and came from exactly the four key nodes that read the leader. They came within 8 ms of each other, from four processes. The five that read seat 0 answered about 45 ms later.
- They came when that block was due to be final. The leader still showed 543 at 83 ms before them, and seat 0 showed 544 at 66 ms after. An answer that was a block early would have come 500 ms sooner.
- A key node releases only up to the height that its own endpoint has called final, and no timer takes part. Held against their own replicas, none of the 92,962 answers was early.

The leader was polled only every 400 ms, so the record alone does not exclude some milliseconds. That rests on the code.

**The replacement `14c2f46` is not as strict, and has not been merged.** It times each key node by the replica that it reads. A dead or paused replica answers no poll, so its key nodes then go unwatched.
`b366abf` adds to it that they are held against seat 0 meanwhile, as before. A second review found that **it is not as strict either,** since it waits 250 ms before it calls a replica silent.
`a380dda` watches a silence from its start. None of those three was merged, and their commits were not kept.
These are the violations that each check finds:

| Record | The present check | `14c2f46` | `b366abf` |
|---|---|---|---|
| The run that failed | 16 | 0 | 0 |
| The run that passed | 0 | 0 | 0 |
| That run, with every answer 10 ms sooner | 68 | 91 | 91 |
| With every answer 500 ms sooner | 24,558 | 24,796 | 24,888 |
| With answers a block early only at the key nodes of a paused replica | 36 | **0** | 36 |

The second review moved 218 answers of the run that passed to 100 ms into their replica's silence, which made them 0.5 to 5 s early. The present check finds all 218, `b366abf` finds **none,**
and `a380dda` finds all. It finds nothing in that run as it was. It cannot clear the run that failed, whose other replicas were polled too seldom.

The run of `93dc25b` shows a second way in which `final` is wrong. Seat 0 was paused for 4 s, and the other two replicas elected a leader and went on. On waking, seat 0 still called block 486 final,
while both others, asked at the same moment, called 491 final. All 136 violations are answers for blocks 487 to 491, from key nodes that read those two.

**A fourth replacement is now the check** ([`finality.ts`](../testing/audit/src/verdict/finality.ts)). Key nodes of seat 0 are held as before. At each poll of seat 0, and every 50 ms while one is unanswered, all three replicas are asked
what they call final and what they have logged. Any other key node is held to what its own replica says. If that replica does not reply, it is held to what the others call final, or had logged when it went.
It finds nothing in the run of `93dc25b`. On a second run of seed 4101, which both checks pass, it was compared with the old one for each of 715 blocks and each seat: it allowed an answer sooner in 13 cases, in each of which a replica had called the block final,
and later in 65. It could still fail falsely if two replicas commit a block that never reaches the third, and are both killed within 50 ms.
That is left so on purpose. The only witnesses of that block are then dead, so the record of a right answer is the same as that of one which left a block early. To excuse the one is to miss the other,
and to ask the replicas between the two kills would take away the fault. No recorded run has failed in this way.

An independent review [accepted it](checking-the-ported-tests.md#the-fourth-replacement-of-final), after trying doctored records of its own.

None of these checks is sure to catch a single answer that is less than 50 ms early, since that is the gap between polls.

The two runs in which reads timed out still stand as failures. Readers have since been made cheaper in a backlog (`9f53cbc`), but the runs that passed had far quieter machines, so they do not show that this was enough.

Seeds 4102 to 4104 passed with that defect still in the code: it was a race, and one clean run proves little about races.

The first reviewer's records are lost, and are not counted. Seed 4100 is reported to have found the worker's exit, and no wrong answer, leak or loss.
`bed696b` shows that there were failures of the test itself too, at least one with mirrors. How many is not known.

## Can the test fail?

Every run doctors its own record in 43 ways, and fails unless each is caught. Five bugs were also planted in one build of `e715f6f`, which played seeds 4102 and 4103.
(A verdict names the commit of the test, which for 4103 was `9d42483`.)

| Planted bug | Check | Violations: 4102 | 4103 |
|---|---|---|---|
| Subtraction adds (`testing/mutants/`) | `right` | 691 | 1,268 |
| Shares leave a block early (`testing/mutants/`) | `final` | 12,183 | 22,488 |
| 13 votes accept (`testing/mutants/`) | `operatorQuorum` | 51 | 48 |
| An operator answers while it catches up | `recovers` | 5 | Not reached: nodes had halted on the next bug |
| A block is final before a mirror has it | `saved` | No mirrors | 536 |

## Changes to tests

A fault test that is wrong may be replaced only by one as strict, and somebody else must check that.

| Commit | Change | Was the old test wrong? | As strict? |
|---|---|---|---|
| `55528f3` | The checker counts a refusal of final access, even if the client gave up. | Yes: it let the client judge its own case. With the old rule put back, the new doctored history goes uncaught. | Stricter. The old condition is kept whole, and one is added. Its edits to `testing/mutants/` change only line numbers. |
| `8cd4f0a` | The checker wants 14 endorsements on record, not 13. | Yes. An operator fetches even its own through its front, so none is unseen. With the old rule put back, the doctored history goes uncaught. | Stricter. |
| `bed696b` | The audit's links and liars get threads of their own. | Likely: a starved link is a fault that the record does not show. The run that showed it is lost. | Yes. No limit, load, seed or check changed. |
| `bed696b` | The audit lets the producer restore before it kills both mirrors. | Yes. It asked for a reorganization from a producer that was already documented to wait for every mirror. | It changes timing, and drops a case that could not be played. A producer that starts with a mirror down is now among the five added faults. |
| `2a04bb4` | The short storm leaves clients with only a lying gateway for 7 s. | Too weak: a planted bug was not caught as `wrong`, since clients shunned the liar before it had a share to shift. | Stricter, by reading. Two faults are added, and nothing else changes. |
| `8f3623c` | In the benchmark, cheats that still wait their turn at the last due time go at once. | Yes, by reading. A random scenario gave two workers 26 draws each, one after another and each over two finalities, so the benchmark itself was still asking at the deadline. It counted 2 `unanswered`. | Every draw is still made, against the same deadline. No file in `scenarios/` is affected, since no worker there draws twice. Elsewhere it was **a little weaker**: late cheats share a headroom, so one may be refused as stale before its amount is tested. |
| `1087b6a` | In answer to that, cheats keep their turns until 30 blocks before the deadline. | As above. | Yes, by reading. It is the original load until those last blocks. The draws that are left then are made, with only 30 blocks for their answers. |
| `418ac85` | No test was replaced. It fixes the key node, and adds a test. | | |
| `7eee1a8` | The audit's users decode on 16 threads, not 4. | Not shown. The record is lost, and the rerun also had a quieter machine. | No. It has been undone. |
| `cf2b1d4` | Frozen key nodes must give no share, and need not say `NotAllowed`. | Yes: nothing promises a refusal. | Nearly: five of the 13 were no longer heard to refuse the revoked grant. All 13 are asked again now. |
| `b409abc` | The simulator's readers trim their lists of grants. | No. | No. It hid [a fault](checking-direct-reads.md#the-check-of-the-changed-tests): a good list could be dropped for one that was never granted. The fault is fixed, and the trimming is undone. |
| `fe8ec00` | The audit asks the ledger for its checkpoints as an outage ends, and no longer infers them from heights in the final ledger. | Yes. The operators returned after block 379, one of them gave the 14th signature, and a reorganization then moved those checkpoints into blocks 378 and 379. | Yes, by reading. It also catches a checkpoint that is later moved out of the outage's blocks, but no longer one that was unmined at the end and moved back by luck. One more call delays each recovery slightly. |
| `c527d0d` | The audit speaks streams. | The protocol changed. | Nearly, by reading. Limits, faults, load, seeds and checks are the same. A false refusal that comes before finality and is not repeated no longer counts, since it cannot be told from a revert; it costs a reader only time. A returning key node's height is read one round trip after it takes a stream, so one that is early by less than that passes. The two that are cut off for 4 s would not. |
| `0d9993f` | The intruder decodes in a call of its own. | The SDK changed. | Yes, by reading. It records the same value and makes the same claims. |
| `1dcb7c2` | The gateway's test of padded requests gives all key nodes credit, and waits ten polls. | Yes: no key node may now run far ahead of the others. | **No.** It wanted the payslip within one poll. [The journal](checking-the-ported-tests.md#the-last-check) tells how `f9e1e14` made it want that again. |
| After `46068f8` | Before each break of the streams, one more read of each class begins, of a value whose grant is final. | Yes. A break that drops six blocks may rightly end all of the load's open reads in denial, so `everyClass` passed by chance. | Yes. The check is unchanged, and 18 reads are added. |
| After `46068f8` | A reader must name a liar for nine answers that came within the 6 s in which liars are needed. It may do so later. | Yes. It timed the audit's own threads, which verify shares. | **No.** The naming itself was held only to the 150 s of a read. [Its limit is back](#the-check-of-those-changes). |
| After `9cc0b87` | Each lying key node has a thread of its own. | Yes. [They forged on the readers' thread](bugs/audit-forges-on-readers-thread.md), so `named` timed the audit. | Its author holds so: no limit, load, seed or check changed, and the liars answer sooner. |
| After `9cc0b87` | The intruder asks for shared requests, of public and private handles, at their own block, at another's and at block zero. | It had a gap. | It only adds questions, and one doctored record. |

The second reviewer only added to the test, and nobody has checked those additions. `b72e2ff` adds the five faults after the eleven, which each seed plays as before.
`9d42483` pauses a fifth key node, because forged shares had hardly ever reached a reader, and holds mirrors to the rule on `finalized`. The first two runs came before it.

### The check of those changes

An independent review, which wrote none of them, checked the changes that were made after `46068f8`. It read each, and [played the audit and payroll under faults](checks-of-the-first-release.md#the-latest-check) with them. It planted no fault in the system.

| Change | Verdict |
|---|---|
| A read of each class before each break | As strict. The gaps and the seed's choices are the same, and a denial of an added read is a violation. In seed 54001, all 18 were still waiting for answers at their break. |
| Naming a liar | **Looser, and mended.** It could not pass with nothing to judge: it fails if no liar was needed, if no read had nine answers in the 6 s, or if none of those named one. But a reader that named a liar two minutes later would have passed. |
| The liars take shared requests | A port, and as strict. They forged 292 answers to such requests in seed 54001. The intruder sent none then. |
| Payroll under faults: foreign folders, pings and `struck` | Stricter. No check was loosened, and the pings that went to gateways met no stream there. Only the new check excuses the registrar's clock, which is still set wrong. |
| Five new tests of the alarm, quotas, `fund` and key nodes | Additions only. The one of quotas has not been seen to fail, but it asserts that the quota fell before it asserts that it came back. |

`named` now has both conditions: some read must name a liar within the 6 s, as at first, and some read whose answers came within them must name one. A doctored record breaks each alone.

The review's first draft wanted both of one read. **Seed 54001 failed that draft,** and seed 54000 passed it. In 54001 the answers began to come after 0.4 s, and the first naming for them after 16.7 s, since the audit's readers were that far behind.
They then shared one thread with the lying key nodes. In that act of seed 54000 it was up to 93% busy, while each of the four that verify and decode was under a fifth. A payslip also has 58 limbs to verify where it had 42, whose part in this was not measured.
So the draft timed the audit, and it was dropped after that failure. Both records pass the present form, and its four doctored copies of each are caught.

A second independent review checked that last step (`3ebc61f`), by reading and on both records. **The present form is at least as strict as both earlier ones, and the draft was wrong.**

- Against `46068f8`, which wanted any naming within the 6 s: the first condition wants that too, and counts only a read's first naming. The faults and the 6 s are the same.
- Against `c6d2fbe`: the second condition is the same as its own. Framing, and a run in which no liar was needed, still fail.
- The draft held one read's verifying to what was left of the 6 s, which no promise does. R9 gives no time, and the audit allows a read 150 s. In 54001, 48 reads got their answers within the 6 s, and 39 of them named a liar.
  Reads that named nobody were as late, by 15 s or more, and still by 12 s a minute afterwards. So the delay was a backlog in the audit's process, and not a failure to name.
- Both records pass. Each fails when doctored in the audit's four ways and in four more: no time in which liars are needed, no reads, every naming too early, and no naming for timely answers.

In both runs the backlog grew during the act with the liars. How much of it is the SDK's own work on wrong answers, and how much the audit's, was not measured.
**Seed 55001 then [failed the first condition](checks-of-the-first-release.md#the-latest-check),** as it would have on `46068f8`, with the same backlog. It met the second. The check was left as it is, and [the liars were moved off that thread](bugs/audit-forges-on-readers-thread.md).

Two weaknesses are older than these changes. The first condition of `named` also depends on the audit's own thread: in 54001 a single naming, for earlier answers, met it.
And `everyClass` counts a read as open while it only waits to be verified, though the added reads were open in earnest.

## What remains unproved

- **A real power cut.** A killed process keeps its unsynced writes, and a rewound disk is a copy taken while it was paused. A missing `fsync` would pass here, and is left to [`powercut`](../testing/powercut/README.md).
- **Scale.** The load is about 150 operations and 7 requests a second, for six minutes, on one machine. No queue or cache reaches its bound.
- **Without replicas the ledger's disk is the only copy.** Promise 6 then covers crashes, and not the loss or rewinding of that disk.
- **"Caught up" means the ledger's head, and not its past.** An operator votes on new work while it [still copies old ciphertexts](../docs/catching-up.md). That cannot make a vote wrong, since it uses an old one only with its proof or by computing it again. The audit takes the operator's own word for its head.
- **Two faults of a key node would pass:** a false refusal before finality, which the audit cannot tell from a revert, and serving less than a round trip too soon. Two of the key node's tests hold those:
  `a_request_is_not_refused_while_its_block_may_still_come_to_hold_it` and `a_key_node_that_is_two_blocks_from_the_head_does_not_serve_yet`.
- **The audit sees replies, not all traffic.** It samples votes, and times a share when it arrives. One that left some tens of milliseconds early would pass. It does not see shares that a gateway got and kept.
- **Secrecy is tested by one search,** of disks and logs. Memory, traffic and timing were not examined.
- **Liars follow a few fixed scripts.** Operators, key nodes and gateways never collude with each other. No fault strikes during key generation, and no clock is wrong.
- **Damaged disks** were tried by this audit only on the ledger's log, and the Rust client not at all. An operator's files have [a campaign of their own](../docs/store.md#damage).
