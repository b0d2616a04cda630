# Faults and the checker

2027-01-04

The problem: make real nodes fail and lie under load, and know afterward whether any promise broke.
[docs/faults.md](../docs/faults.md) describes the result. Only the chosen designs were built.

## Decisions

**Lies come from outside the node.**

| Option | Verdict |
|---|---|
| A switch in the node | Simplest, but the production binary could then be told to lie. |
| A build feature, or a second binary | The storm would no longer test the binary that ships. |
| Firewall rules and traffic shaping | Need root, and cannot tell a well-signed lie. |
| A proxy that holds the node's key | Chosen. Every link is a call with a reply, so one front also sees all that leaves its node. |

The price is one more hop in every benchmark. And the node behind a lying front is honest, so a liar's own transactions
have to be refused on their way to the ledger, or it would help to record the very checkpoints that it denies.

**Votes and shares are recorded by the fronts, not reported by the nodes.** A node that leaks would not say so.

**The checker depends on no other crate.** With a shared evaluator, a subtraction that adds would be wrong on both sides
and pass. It decodes raw logs, derives handles, keeps the access list and checks signatures with code of its own.

**A finalized height is read after a share has left.** Read before, it could accuse an honest node. So a share that is
only milliseconds early may pass, and one of the planted bugs shows that a block early does not.

**Somebody has to ask too early.** An honest client never collects a share for a denied or abandoned request, so a key node
that would give one could pass. The prowler asks for them in every benchmark.

## What faults found

| Bug | Fixed in |
|---|---|
| A peer's first endorsement was kept for good. A block that seven operators had lied about was never recorded, even once they were repaired. | `f35adcd` |
| With the log's disk full, a node did not exit with its error's own code. | `37c84ca` |
| A wiped operator raced its own adopter, and computed again what it could have copied. | `dcbcab8` |
| Under a flood on a starved machine, late calls moved to other gateways and fed the overload. | `353fa78` |
| Requests that came back to a full key node evicted each other for ever. The simulator found it, in 8 of about 5,000 seeds. | `7ec6951` |
| A fork that was abandoned around an operator's restart kept its rows for good. The simulator had excused operators that restarted. | `0d4e514` |
| A mirror that restarted during a reorganization could show a lower finalized height than before. A test saw it fall from 28 to 26, on an overloaded machine. | `7765fe7` |
| The ledger took a zeroed header in the middle of its log for a torn end, and cut off final blocks. Found by the [audit](auditing-the-promises.md). | `f139b2b` |
| A wiped operator could call itself caught up too soon, because blocks that it had just adopted hid the rest. Found by the audit. | `e6950b2` |

None of these came from `storm.toml`. It has one ledger and no damaged disk, and an operator that computes what it could have
copied breaks no count.

## Wrong guesses

The checker was changed twice after it had first been used, both times to be stricter.

- It took a client's word that it no longer wanted an answer. So a client that believed a false refusal went uncounted.
  Now nothing excuses the refusal of a reader whose access was final (`55528f3`).
- It allowed each checkpoint one endorsement that no front had seen, the submitter's own. That one passes a front too, so
  13 endorsements would have excused a share. Now it takes all 14 (`8cd4f0a`).

An independent review read both changes, and found that they only add violations.

A lying gateway did not get to tell its best lie. In the short storm clients shunned it after its first one, at second 2,
before it had any share to tamper with. A planted bug showed that, by being missed. Now it is the only gateway for 7 s (`2a04bb4`).

## The storms

The seeds were chosen before the storm had ever been run: **1** (its own), and **2, 37, 1009, 65537, 20270104**.

Each ran on an 8-core machine of its own, **emulated** (the pad waits). The reports in [results/](early-figures/first-design.md) are those of `853db28`.

| Scenario | Seed | Violations, both times | Payslip p99 at `1087b6a`, s | At `853db28` |
|---|---|---|---|---|
| `storm` | 1 | 0 | 38.8 | 38.3 |
| `storm` | 2 | 0 | 37.6 | 33.0 |
| `storm` | 37 | 0 | 26.6 | 28.8 |
| `storm` | 1009 | 0 | 26.9 | 24.7 |
| `storm` | 65537 | 0 | 33.7 | 48.5 |
| `storm` | 20270104 | 0 | 29.2 | 28.5 |
| `gauntlet` | 1 | 0 | 22.0 | 22.0 |

The waits include outages in which no quorum exists: five key nodes, for one, are down for 15 s.

### Earlier runs

Seed 1 was clean once on earlier code. Several other early runs were aborted or starved, when builds had taken the
machine's load average to 500, and their records are lost. They count for nothing here.

Every other run is below, also emulated, on one 32-core machine. Each storm checks about 122,000 handles,
33,000 plaintexts and 420,000 shares. These shared the machine with other networks and builds, so their waits
say little: at a load of 1,000 even inclusion took half a minute.

| Scenario | Seed | Commit | Load average at the end | Violations | Payslip p99, s |
|---|---|---|---|---|---|
| `storm` | 1 | `7765fe7` | 122 | 0 | 25.3 |
| `storm` | 2 | `7765fe7` | 456 | 0 | 51.0 |
| `storm` | 37 | `7765fe7` | 273 | 0 | 53.1 |
| `storm` | 1009 | `e6950b2` | 1,056 | 0 | 164.8 |
| `storm` | 65537 | `e6950b2` | 766 | 0 | 184.3 |
| `storm` | 20270104 | `1a01b23` | 261 | 0 | 25.9 |
| `storm` | 1 | `1a01b23` | 383 | 0 | 39.5 |
| `gauntlet` | 1 | `7765fe7` | 245 | 0 | 16.5 |

## Planted bugs

`make mutants` caught 15 of 16 at `e6950b2`. It flagged the sixteenth too, but not for the violation that its patch names.
With the short storm mended as above, that one was caught, and eight others again; the last seven have not been repeated on it.
The unpatched copy was clean both times. Counts are those of the expected violation.

| Planted bug | Expected | First | Mended storm |
|---|---|---|---|
| `abandoned-request-kept` | `leaked` | 98 | 87 |
| `access-check-skipped` | `leaked` | 162 | 168 |
| `advance-unchecked` | `miscounted` | 4 | 4 |
| `advances-race` | `miscounted` | 3 | 3 |
| `bytes-unchecked` | `changed` | 175 | 42 |
| `denial-believed` | `unanswered` | 1 | 26 |
| `eight-shares` | `under_quorum` | 528 | 527 |
| `finalized-too-soon` | `lost` | 2 | 3 |
| `share-unverified` | `wrong` | **0** (38 `unanswered`, 1 `under_quorum`) | 98 |
| `input-proof-ignored` | `wrong` | 7 | |
| `one-recorder-a-block` | `unresolved` | 823 | |
| `release-before-finality` | `leaked` | 407 | |
| `release-one-block-early` | `leaked` | 326 | |
| `subtraction-adds` | `wrong` | 987 | |
| `thirteen-signatures` | `under_quorum` | 140 | |
| `thirteen-votes` | `under_quorum` | 114 | |

`make mutants` was run in full at `df7f49e`, in two halves, where all 32 bugs were caught and the unpatched copy was clean. One half first stopped, since `advance-unchecked` had outgrown the payroll contract's size, and was run with the patch of `9e8e2e7`.

## What the simulator caught

These bugs were planted in the real code, one at a time. Those marked with a star were last tried before reads moved to streams.

| Planted bug | Failing seeds, of 100 |
|---|---|
| A key node releases before finality | 100 |
| A quorum is one short | 19* |
| A handle is not given a new home after a reorganization | 100* |
| A chain's shortcut has a wrong sign | 96* |
| A revert drops a handle that an older block also emits | 2* |
| A checkpoint's record survives the revert of its block | 5* |
| Abandoned ciphertexts are never reclaimed | 79* |
| A height is found final by one call, and its block is read by another | 41* |
| A key node remembers the grants of a reverted block | 83 |
| A direct answer leaves one block early | 63 |
| A frozen key node takes its head for final | 37 |
| A grant is looked up without its reader | 97 |
| A direct request's signature is not checked | 98 |
| A gateway asks again for what it is owed | 100 |
| A gateway cancels nothing | 100 |
| A cancelled want keeps its credit | 100 |

It has also found real ones. In 8 of about 5,000 seeds, requests that came back to a full key node evicted each other for
ever (`7ec6951`). In 2 seeds of 100, a gateway refused for ever an expired request that the ledger had taken in time (`0fc8ae1`).
On streams, a caller that asked again for whatever was shed kept a full key node from finishing anything (`a7a6285`), wants for old blocks starved those for newer
ones (`ff9de4f`), operators kept wants that nobody had (`fd55f48`), and a stale backend's denials made readers back off for minutes (`c46396b`).
Seeds 7,600,000 to 7,609,999, which had not been used, all passed at `df7f49e`.
Seeds 0 to 9,999 last passed at `853db28`, before gateways took part, and seeds 0 to 5,999 at `b4cf854`. Both are older than [the fixes](README.md#bugs).
