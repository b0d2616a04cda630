# Checking direct reads

2027-01-04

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

These are single runs, on a machine that was ten times oversubscribed. The unpatched storm is clean, and so are seeds 0 to 1,999 of the simulator, once its readers trimmed their lists. They [no longer do](#the-check-of-the-changed-tests).

## What was found

**A request that was owed its answer was refused for ever.** The gateway failed 9 of the simulator's first 300 seeds. In some, a request had reached the ledger in time, had since expired, and
was also covered by permanent grants. The gateway chose the direct way, never looked the request up, and called it expired. An expired request now always goes by the ledger. Without that line, 2 seeds of 100 fail.

**A gateway dropped lists that it took to be needless.** In the other seeds, a reader showed two lists for one handle, and the first was granted only on an abandoned fork. The gateway kept the first, to save gas,
and so denied what the ledger would allow. At first the simulator's readers were made to drop the second list too, as our clients did. That hid the fault, which has [since been fixed](#the-check-of-the-changed-tests).

**A wrong guess.** The test on real processes first expected a frozen key node to refuse what it could not find. It never makes up its mind: the bundled ledger keeps state for only 8 blocks before the finalized one,
so the node's question about its own block fails. It goes on answering for the grants that it has cached. So a key node that is further behind than that serves only recent grants. That is a delay, which the promises allow.

**The audit failed.** In its first run with direct reads, [seed 4100 at `6a1e545`](../results/audit/6a1e545-4100.txt), 2,069 reads timed out and 1,501 opened, and no reader named a lying key node. Nothing leaked or was wrong.
The developer reported a load average of 200 to 400, and that most reads had nine answers within 5 s, and then waited 145 s for one of the four threads on which all the audit's users decode.
The developer raised the threads to sixteen (`7eee1a8`), and ran the seed once more, on a less busy machine. [That run](../results/audit/6a1e545-4100-16-threads.txt) passed: 3,125 requests, 6,952 shares on the direct call,
and all 29 doctored records caught. Its verdict names `81a361b`, the checkout of the moment, but it played the earlier build, from before the ledger had replicas.

## What was tried, and held

On 13 running key nodes, as a gateway and as a stranger ([direct.rs](../testing/adversary/tests/faults/direct.rs)): another reader's list; the reader's name with another signature; a held request with another signature;
the reader's signature with another sealing key; an expired request; an empty one; a revocable grant passed off as a list; the id of a held direct request on the call for ledger requests, and in a claim; handles that were never made;
32 repeats of a handle with 32 invented lists; and a sealing key of low order.

## The check of the changed tests

Three fault tests were changed after they had failed. An independent review judged each, by reading the commits and the runs' printed output. It ran nothing.

### The audit's threads: not shown to be wrong, not as strict, and undone

The explanation is plausible. The four timeouts that the verdict prints all ended at "Checking the shares and decoding", so those reads had their shares, and real users do not share four threads. But it is not shown:

- The record of the failed run was deleted. The stage of the other 2,065 reads, and the 5 s and 145 s, cannot be checked.
- That stage is the SDK's own code, and covers both waiting for a thread and working on one. A slower SDK would look the same. Since the audited commit, the SDK also checks each answer's signature on those threads,
  and its queue has never dropped the jobs of a read that has timed out.
- The rerun changed two things, the threads and the machine's load. Its faults took 326 s, against 718 s. Nobody ran four threads on the quieter machine, or sixteen on the busy one.
- Four threads passed before, at peak load averages of 608 and 1,554, though with fewer requests.

The seed, the 150 s of patience, the acts and the checks were the same. But four times the threads for the same deadline is a looser limit on the SDK, so the replacement was not as strict.
The audit has four threads again. **The failure stands, and the rerun does not count as a pass.** The next run should keep its record, and time the wait for a thread apart from the work on it.

### The frozen key nodes: the old test was wrong, and the new one was a little weaker

The old test wanted `NotAllowed` from a frozen key node. Nothing promises that: `ShareState` calls it "no verdict", the promises allow delay, and the ledger is [documented](../docs/ledger.md) to forget the state that the node asks about.

The new test (`cf2b1d4`) forbids the same shares, and asks about the abandoned grant twelve times where the old one asked once. The checker still sees every share that leaves. But "never answers" means twelve asks, 100 ms apart,
and a failed call counts as no answer. The old test also heard all 13 refuse the revoked grant, and the new one hears only eight. To be as strict, it should ask all 13 about `revoked` after the thaw, as it does about `abandoned`.

**That has been restored.** After the thaw, all 13 must refuse the revoked grant. The test passes with that line.

### The simulator's lists: the test was right, and the change hid a fault

The simulator owes a reader an answer if the ledger allows the request as it was sent. `b409abc` trimmed the lists before that, with the function that the gateway uses. The reads that failed were still denied, and were no longer owed.

In seed 142, a reader of handle A showed `[A]` and `[A, B]`. The ledger allowed that request. `needed_grants` let `[A]` cover the handle without knowing whether it was granted, and dropped `[A, B]`, so the gateway denied it for ever.

| Client | What it met, before the fix |
|---|---|
| Ours, given both lists in `grants` | It drops the good list itself, is denied, and does not search, since it was given lists. |
| Ours, given no lists | It finds its lists on the ledger, and puts those first. It is not affected. |
| Another, which sends both | The gateway denies what the ledger allows. The documents of the gateway do not warn of that. |

It takes two lists that share a handle, of which the first was never granted or was abandoned. Nothing leaks, and a new request with the right list is served. The pages pass one list, so they do not meet it.

**The fault is fixed, and the test is restored.** Gateways and clients now drop a list only if that cannot change the verdict: a repeat, a list without any of the request's handles, or one that the ledger looks up by itself.
The simulator's readers show every list again, and seeds 0 to 999 pass. The contract and the key nodes needed no change, and each now has a test of such a request.

A request still shows at most 32 lists of 32 handles, and its gas is still counted against its grantor's share. The widest request costs what it did, but a narrow one can now be padded:
`gas_of` allows 1.9 million gas for one handle with 32 full lists, against 0.13 million with one. A client that is given more than 32 useful lists still has to choose, and gives up first those that add no handle.
