# Checking direct reads

[Direct reads](direct-reads.md) move the access check from a contract, whose verdict is on the ledger for all to see, into each key node, where it leaves no trace.
The old checker asked one question of a share: does the finalized ledger hold its request? Every direct answer would have failed that, and excusing them all would have checked nothing.
This work was done by someone who wrote neither the key node nor the gateway.

## What the fronts record

| Option | Why, or why not |
|---|---|
| Trust the client's record of what it asked | No. The requests that matter come from strangers and bad gateways, who keep no record. |
| Each front checks the signature | No. That is 26,000 recoveries a second at the target rate, on the machine that is being measured, with the nodes' own code. |
| Each front records the whole signed request | Thirteen copies of each. |
| **The fronts of one process record each (id, signature) once, and the checker verifies it afterwards** | Chosen. A front only hashes the requests that were answered. The checker derives the id again, and recovers the signers on every core. |

The signature is part of that key because a key node skips the check for a request that it holds. A forged copy of a genuine request must be seen to get nothing.

Each share is also recorded with the call that it answered and the block that it names, and is held to that call's rule alone. A looser rule, that either way may excuse any share,
would miss a key node that answers a revocable grant directly, whenever the same request is also on the ledger.

## Honest load tempts nobody

An honest gateway checks access first, and asks a key node only for what it believes to be allowed. Behind it, a key node that checks nothing looks the same as one that checks everything.
So every benchmark has a bad gateway that shows key nodes early, revocable, mixed and forged requests. The short storm also gained a `freeze` of five key nodes, just before a reorganization.

| Planted bug | `leaked` in the short storm | Failing seeds of the simulator, of 100 |
|---|---|---|
| `direct-revocable-grant` | 34 | It is in the shell, which the simulator replaces |
| `direct-mixed-grants` | 15 | It is in the contract |
| `direct-abandoned-grant` | 59 | 82 |
| `direct-one-block-early` | 60 | 78 |
| `direct-frozen-view` | 8 | 55 |
| `direct-anyones-grant` | 254 | 99 |
| `direct-signature-unchecked` | 122 | 94 |

These are single runs, on a machine that was ten times oversubscribed. The unpatched storm is clean, and so are seeds 0 to 1,999 of the simulator.

## What was found

**A request that was owed its answer was refused for ever.** The gateway failed 9 of the simulator's first 300 seeds. In some, a request had reached the ledger in time, had since expired, and
was also covered by permanent grants. The gateway chose the direct way, never looked the request up, and called it expired. An expired request now always goes by the ledger. Without that line, 2 seeds of 100 fail.

**A gateway drops lists that it takes to be needless.** In the other seeds, a reader showed two lists for one handle, and the first was granted only on an abandoned fork. The gateway keeps the first, to save gas,
and so denies what the ledger would allow. Our clients drop the second list themselves, and the simulator's readers now do too. Another client must show one list for each handle.

**A wrong guess.** The test on real processes first expected a frozen key node to refuse what it could not find. It never makes up its mind: the bundled ledger keeps state for only 8 blocks before the finalized one,
so the node's question about its own block fails. It goes on answering for the grants that it has cached. So a key node that is further behind than that serves only recent grants. That is a delay, which the promises allow.

**The audit starved itself.** Its first run with direct reads, seed 4100 at `6a1e545`, failed: 2,069 reads timed out, and so no reader named a lying key node in time. Nothing leaked or was wrong.
At a load average of 200 to 400, most reads had nine answers within 5 s, and then waited 145 s for one of the four threads on which all its users decode. The new load had added to that queue.
With sixteen threads, and the same nodes, seed, load and limits, it passed: 3,125 requests, 6,952 shares on the direct call, and all 29 doctored records caught. The machine was also less busy by then.

## What was tried, and held

On 13 running key nodes, as a gateway and as a stranger ([direct.rs](../crates/adversary/tests/faults/direct.rs)): another reader's list; the reader's name with another signature; a held request with another signature;
the reader's signature with another sealing key; an expired request; an empty one; a revocable grant passed off as a list; the id of a held direct request on the call for ledger requests, and in a claim; handles that were never made;
32 repeats of a handle with 32 invented lists; and a sealing key of low order.
