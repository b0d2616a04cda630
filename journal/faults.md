# Faults and the checker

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

## Wrong guesses

The checker was changed twice after it had first been used, both times to be stricter.

- It took a client's word that it no longer wanted an answer. So a client that believed a false refusal went uncounted.
  Now nothing excuses the refusal of a reader whose access was final (`55528f3`).
- It allowed each checkpoint one endorsement that no front had seen, the submitter's own. That one passes a front too, so
  13 endorsements would have excused a share. Now it takes all 14 (`8cd4f0a`).

## The storms

The seeds were chosen before the storm had ever been run: **1** (its own), and **2, 37, 1009, 65537, 20270104**.

Seed 1 was clean once on earlier code. Several other early runs were aborted or starved, when builds had taken the
machine's load average to 500, and their records are lost. They count for nothing here.
