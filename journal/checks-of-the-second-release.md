# The checks of the second release

An independent review of `76e0de56`, and of the changes after it. It wrote none of that code.
The earlier ones are of [the stores](checking-the-new-stores.md), and of [standbys, reads and money](checking-standbys-and-money.md).

## The latest check

A further independent review read the changes from `369a1561` to `9e6c53dc`, and played release builds. [The promises](../docs/promises.md) rest on these runs, and on [the check before](#the-check-before) for each kind that is missing here.

| Run | Build | Seed | Result |
|---|---|---|---|
| Payroll under faults, `--token` | `0a805410` | 96101 | **Failed** `founded_in_reorganizations`, by the second finding below. The other 14 checks were kept. |
| The audit, with three ledger nodes and with one | `9e6c53dc` | 96001, 96002 | Passed |
| Payroll under faults, plain and `--token` | `9e6c53dc` | 96004, and 96101 again | Passed. Its six other plays were not run. |
| All five plays of `make powercut` | `9e6c53dc` | 96005 | Passed |
| The simulator | `9e6c53dc` | 10,000 seeds | Passed |
| `storm` | `9e6c53dc` | 96006 | **Failed:** the benchmark was a bottleneck, on an overfull machine. No violation. |
| `succession` | `9e6c53dc` | 96007 | **Failed** likewise, and payslips took 17 s against 8.5. No violation. |

`make mutants` was **not run** on the final code, for want of time.

| Finding | State |
|---|---|
| `token send` and `withdraw` lost money for good, with exit 0, to a firm that could not pay it out, the ERC-20 or `0x…dEaD`. A payee could be such an address too. | Fixed in `c603370d` |
| `pay` called an outage of key nodes a short treasury, and exited 4 (C5). | Fixed in `e1428650`, which has no test of its own |
| By reading, `network upgrade` exited 4 when the ledger failed (C5). | Fixed in `9926a97c` |
| By reading, a backlog at operators limited hedged reads of computed values to 200 a second. | Fixed in `d951ec64` |
| By reading, a key node does not charge a subscriber for the time that its wants and cancels take on the thread of requests (R23). Their queue is bounded. | Open, and not measured |
| Five key nodes that lack cores still slow old values (B19), as the gateway's author had found. | [Open](slow-key-nodes.md), with no test that is expected to fail |
| By reading, `9e6c53dc` forgives a sender that alternates cheap and overrunning transactions, or averages just under 40 ms (L16). It changes only the order of inclusion. | Not played with such a sender |

These changes to tests are as strict: the operator's reserve, the gateway's old grant, two replanted mutants, the mutants' runner, the blame for a late batch in payroll under faults, and those to the audit, the fronts and `powercut` since `567860a9`.
The gateway's new test of a draining backlog is weaker than its first draft. That failed over 8 s, and was lengthened to 14 s before it landed. It then still failed, until the gateway was changed. This review did not try 8 s on the final code.
Since `6cdccb46`, the benchmark's employers send the same bytes at the same due times, but in a way that no shipped client does.

All tests that the manual and the bugs' entries link to by name are in their files. The commands of the first release's README, from `fund` to `advance`, gave the right figures on `369a1561`.

## The check before

| Run | Build | Seed | Result |
|---|---|---|---|
| The audit, one ledger node | `6a619008` | 94002 | All 15 checks were kept. |
| The audit, three ledger nodes | `6a619008` | 94001 | **Failed** `answered`, `recovers` and `named`, by [a fault of the SDK](bugs/sdk-backlog-slows-itself.md). |
| The same, with that cured | `369a1561` | 94001, 94007 | All 15 were kept. |
| Payroll under faults, `--token --gasless` | `6a619008` | 94003 | All 15 were kept. |
| Payroll under faults, `--further --first-release` | `6a619008` | 94004 | All 15 were kept. |
| `powercut.py power`, three nodes | `6a619008` | 94006 | Held. |
| Payroll under faults, without gas for workers | `638e5d66` | 94111 | All 15 were kept. |
| `powercut.py snapshot` and `backup` | `9290e92f` | 90701, 90702 | Held. |
| `final_reads.py` | `6a619008` | 94005 | Held. |

## The audit's codec

The cure of `6a73bb20` read `stand_by` rightly, but was a little weaker than the audit had been. Its lying operators voted only on `add`, where those wants used to come too. They now vote on both.
`wire.test.ts` holds each of the audit's messages to the vectors that the Rust tests keep true. It fails with the old codec, and if a field changes places. It cannot see a change to the rule of credit, which the audit also copies.

## Why seed 93001 was slow

Its second play had acts of 121, 226 and 183 s, where the first had 28, 52 and 40. It left no record, so this comes from the nodes' logs and a copy of its ledger.

**The nodes did not stall.** All through the two longest acts, the ledger sealed 40 blocks in every 20 s, and no covered checkpoint came over 13 blocks after its block.
Three benchmarks ran beside it, at a load of up to 87, and starved the audit's one process:

| Act | What it waited for |
|---|---|
| The partition | With every node down, the audit took 32 s to rewrite 25 small files. Its 16.5 s of sleep and three calls then took about a minute. |
| The cut streams | Six calls of `encryptInput` waited about 180 s in the SDK's queue of jobs. The faults then took about 40 s. |
| The change of members | Both changes were final after 30 s. One read then took 150 s, which is its time-out. So a verdict would very likely have **failed** `answered`. |

Seed 93002 played beside it, and left a record. There a read took a median of 60 s after the SDK had nine answers in hand, and under 3.3 s before the benchmarks began.
The backlog did not drain in the two quiet minutes that were left. A wrong guess: that the SDK gives each thread only one job for each turn of a busy event loop. 400 empty jobs took four threads 20 turns.
The audit now prints how busy its own thread was in each act. With 16 cores to itself that was 64 to 100%, so it has little slack, and nothing should run beside it.

## Findings

1. **The command line took the relayer's word.** A relayer that sent a call and answered 403 got exit 4 for a change that had landed (C4, C5). One that answered 409 had the worker sign the same call again under each next nonce: it landed 41 times, and the command outlived its time-out (C6).
2. The cure of the stale read made the witnesses of three fault rigs weaker. A replica now catches up before it names its final block, which would hide one that had fallen back. They now take stale replies.
3. **An employer could mint money, in a draft of `adoptToken`.** With over 100 members it takes two calls. Between them a worker drew its limit, the limit was cut to zero, and a due pay repaid the debt. The second call then freed the reserve, and reversing the pay brought the debt back: $2,000 of tokens on $1,000. It never landed.
4. A draft of the scheduler's rule for standstills let a sponsor ask later for all that it had saved meanwhile. New payslips waited 16 s, where they had waited 1. It never landed.

Each is fixed, and each but the second has the test that showed it.

## What was read

| Change | Verdict |
|---|---|
| Lanes on doubles | The bounds were derived again. All 2^20 products of limbs at 0, 1 and the two largest values equal big integers, on all three backends. In the compiled code, no table look-up or swap has a masked load. Encoding had one, by a secret product's sign, which was removed. The timing test was run only by its author. |
| Several access checks at a key node, the gateway's pool without a lock for callers, its shedding, and readers that hedge less | No fault of safety was found. The audit below played them. |
| Relayed calls of the token, and reserves apart from the treasury | No way to mint or steal was found. |
| Releasing code by its factory | Sound. No fault rig plays a release. |
| Changes to older tests: the ledger's client, `nuisances.rs`, `lanes.rs`, `spread.rs`, the field's tests, `Money.t.sol`, `Solvency.t.sol`, `relayed.rs`, the model of payroll under faults, the fronts' streams and the mutants' runner | Each is as strict. A front may now fail to record one vote or share in 10^14. |

The proofs of a dealing were read, and no flaw was found. Each is bound to its sharing, dealer, commitments, seat and key. A range proof can be forged only with that seat's own dealing key, and spoils only that seat's share. The hint fixes a limb's randomness, so a dealer must know each share even then, and cannot cancel others' secrets.

## The runs

Each seed was played once. Unless a row says otherwise, the build is a debug build, on seven shared cores of a machine whose load was 100 to 200.
"The merge" is a release build of `4d678b1e` with the drafts of four changes that landed soon after: the gateway's pool, lanes on doubles, money by default, and the order after a standstill.

| Run | Build | Seed | Reached | Result |
|---|---|---|---|---|
| `final_reads.py`, as a control | `567860a9`, release | 94101 | 155 replies | **Failed**, as it should, before any fault: a mirror was a block behind. |
| `final_reads.py` | `638e5d66` | 94102 | 15,267 unmarked replies, through 42 faults | Held. |
| `stand_by` at a real operator, the six covered priorities in 40 orders, the largest total in an endless rush, and random arrivals and hang-ups at the gate | `638e5d66` | | | Held. They are new tests in `make test`. |
| Payroll under faults with workers who have no gas, 240 s, without `raw` and `strangers` | `638e5d66` | 94111 | 782 commands, 24 relayed advances | All 15 checks were kept. |
| The solvency fuzzer, for a firm that takes a token after 15 steps of books | Before it landed | | 24 histories | Held. It has too few members for the third finding. |
| The audit, three ledger nodes, on 16 cores of its own | The merge | 94121 | 4,319 reads through 657 faults of nodes | All 15 checks were kept, and all 48 doctored records caught. The three acts that had been slow took 25, 53 and 38 s. |
| Payroll under faults, `--token --gasless` | The merge | 94112 | 1,316 commands, 22 advances, 8 spends | **Failed** `right` 27 times and `finishes` once. The other 13 were kept. |

Both failures of 94112 were the rig's. `veilpay fund` had begun to give everyone a billion test dollars, which the model did not expect. Less that billion, the record has no violation. And the rig crashed when it looked for the relayer's key, to send a call again.
`04accc7c` mends both, and leaves the model as it was. This review found that as strict.

## Not run

This review played nothing later than the merge. It did not play the audit with one ledger node, payroll under faults with `--further` or `--first-release`, `powercut.py`, `storm`, `succession`, the mutants or the simulator's 10,000 seeds.
No run here filled a gateway, had a block too large for its lists, or had a firm take a token. On real nodes, only the lanes with IFMA were played.
