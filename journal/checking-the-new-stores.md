# Checking the new stores

An independent review of 9290e92f: the rebuilt operator, the read path, and the ledger's snapshots, segments and backups. It wrote none of that code.

**No run lost confirmed data, gave a wrong value or leaked one. But no run showed that every read ends in time,** because the audit was starved of processor time. [Later runs](#on-a-quiet-machine) did.

## What is promised

| Of | Promise | Held here by |
|---|---|---|
| Snapshots | An empty replica catches up before it votes or answers, and believes no byte unchecked (L3, L7, L8, L21). | `powercut.py snapshot`, and a new act of the audit |
| Segments | A final block survives a power cut, and damage is never a silently shorter chain (L1, L11). | `--noise` in `powercut.py` and `damage.py`, and the audit |
| Backups | One holds all that was final when it began, and a restore is whole or absent (L22). | `powercut.py backup` |
| Parallel execution | A block is what running its transactions one by one gives (L20). | The counter that all of `powercut`'s senders share |
| Packs | Every final handle keeps one ciphertext, through lost, old and damaged disks (B2, B4, B14, B15, O1, O2, O5, O16). | The audit, with a new act |
| A returning operator | It votes in bounded time (O7). | Nothing. See the third finding. |
| Lists and paths | A share leaves only for an accepted ciphertext and an allowed reader, once that is final (B3, B5 to B7, B11, R1, R2). | The audit |
| Reads | Each ends in its value, and a lying key node is named (B9, R9, R11, R12). | The audit's `answered` and `named`, which failed |
| Standbys | Two leaders never cost a right answer (O15). | Reading only |

Before, `powercut` wrote too little for a snapshot, and neither rig used segments, made a backup or damaged a pack.

## The runs

All had six cores, on a machine of 32 with a load of 50 to 500. They ran the release build of 9290e92f, but for the first, which ran its debug build. So none had the fixes below.

| Run | Seed | Reached | Result |
|---|---|---|---|
| `powercut.py snapshot --noise 20000 --reorganize`, 150 s | 90701 | 31 snapshots, 25 of them under a power cut; 134 reorganizations | Held. |
| `powercut.py backup --noise 20000 --reorganize`, 100 s | 90702 | 22 backups and restores, 9 backups cut short, 96 reorganizations | Held. |
| `damage.py --nodes 1 --noise 10000 --tables 0`, 80 rounds | 90703 | 16 rounds in the last segment, 6 in earlier ones | Held. |
| The audit, three ledger nodes | [90711](../results/audit/9290e92f-90711.txt) | 126,948 operations, 393,945 shares, 661 faults of nodes, a snapshot at each replica, over 1,700 repaired packs | **Failed** `answered` (4,620) and `named` (2). The other 12 checks were kept. The three doctored records for `named` were missed, since it had failed already. The output names the commit of the rig. |
| The audit, one ledger node | [90712](../results/audit/9290e92f-90712.txt) | Every act | **Failed** `answered` (4,060), `recovers` (1,287) and `named` (2). The other 11 checks were kept. |

In 90711, the SDK had been handed nine shares for 4,602 of the 4,620 reads that timed out. The other 18 were not traced. Reads waited up to 80 s inside the audit before their request was even sent, and the shares mostly came within seconds of that.
In 90712 the audit's main thread had run for 387 s of the first 720, and waited for a core for 293 s more, while its cipher threads were nearly idle. That is [the known starving](checks-of-the-first-release.md).
It is the likely cause, but nothing shows that these failures would go on a quiet machine.

In 90712 the audit also took three minutes to restart the network after a power loss, and users who gave up on receipts count against `recovers`. Of 3,865 reads that timed out, 2,795 had been handed nine shares.
All 13 key nodes ended on a SIGHUP at 101 s, just as the shell that had started the run ended. Its sender was not traced.

## Findings

1. [`snapshot-of-block-0`](bugs/snapshot-of-block-0.md): with a large genesis, an empty replica never got ready. Fixed.
2. A lone node with a damaged record said to copy those bytes from a backup. But `ledger backup` makes a log with its own salt and offsets. Following the advice left the log damaged, and restoring the updated backup gave every block.
   The message and the manual now say so. No test holds the words.
3. An operator that had lost its newest file of packs gave no vote for 91 s, where those that had lost their tables or catalog took under 4 s. It must read the packs that its index lacks before it can look anything up, and it repairs them one at a time, a few a second.
   On a quiet network those can be tens of thousands. It costs only time. Repairs have since been made quicker, which this review did not check.

Suspected, and not so: that a standby could take another process's partial sum for its own, since names follow from contents; and that a snapshot which ends inside a reorganization would be refused its next entry, since known blocks are skipped.

## The tests that had changed

| Test | Verdict |
|---|---|
| The scheduler's `random.rs` | As strict. Only the new case may compute a value twice. Its check of proofs now sees the archive in memory, and the store's own tests hold the real one. |
| The scheduler's `order.rs` | As strict. |
| 365ff40f, damaged tables | As strict. Its new test would have passed with nothing to damage, and now fails then. |
| The ledger's eight burners | As strict: they still ask for all of every block. |
| The SDK's "same steps" | **Weaker.** It worked out the reach by itself, and so held nothing of `decodeLimbs`. It now reads what the cipher is really given. The Rust client's test counts the steps. |
| `widths.test.ts` | Only gained cases. |
| The audit's verdicts | As strict, but that `right` takes nine signers of any one epoch, and not only of the one that sat at the time. |

## The last changes

An independent review of 1f33b434, by reading alone. It built and ran nothing. **No test is weaker, and no change loses, leaks or mints anything.**

| Change | Verdict |
|---|---|
| The standby's test | The old one was wrong. Only block 283's constants were unresolved. That block was final at 289, and the saved ledger ended at 290. So that run shows neither a loss nor their later acceptance. Now a sum follows the last constants, and both machines must have recorded all up to it. A loss or a lasting stall still fails. |
| The simulator's archive | The old one was wrong. The real store has compared the whole block since 2470716a. No check changed. |
| A late answer goes to one gateway first | Sound. An answer is held only after its release, so none leaves early. It is dropped only if its want is cancelled or replaced, or its stream ends. Held answers are outside the pool's bound, but a stream that does not read gets no more credit. Strangers take no place in the order. |
| `direct-frozen-view.patch` | It plants the same bug, and applies. |
| The token's spends | Sound. A spend settles only while the balance is the handle that it was proved against, and settling replaces that handle. Only the owner can bring a handle back, and it then has the same value. The tests now try both orders, and old spends too. |
| `Committees.sol` | Sound. Before there is a key, the new roster deals and its threshold counts. Once there is one, nothing differs. |
| The SDK's "same steps", and the flushed tables | Stricter. |
| Repairs without a timer | Sound. No wake-up is lost, and rounds still pause. The new test allows 40 ms a pack by the clock, so a busy machine may fail it. |
| The page's spoiled proof | As strict. It now mends the input's tag, so that the proof itself is what is rejected. |
| The page's 50,000 staff | Stricter. It makes 400 calls, and a block now answers only 150. |
| `calls.test.ts` | As strict. Only its setup changed. |

Two documents are out of date:

- A heading in `docs/reads.md` says that two bad gateways cost 0.6 s unless the third has a queue. After a wait of 50 s for operators they now cost 5 s, though the third is idle. The text below it is right.
- [`page-review-never-ends-on-a-thin-link`](bugs/page-review-never-ends-on-a-thin-link.md) names a deleted test. The test of 50,000 staff took its place.

## A false alarm of a leak

The pages' search for leaks found the advance of $83.17 in one run. Its cents have four hex digits, and the traffic of a passing run held 3% of all such values, where random bytes meet padding. The advance is now $683.17, for which that is 0.2%.
An independent review found no leak in the code, and the new test as strict. The failing run's traffic was not kept, so chance is likely but not proven.

## On a quiet machine

These ran after the last fixes, and each seed was run once.

| Run | Seed | Result |
|---|---|---|
| The audit, three ledger nodes | [91301](../results/audit/7ab2f379-91301.txt) | All 15 checks were kept: 4,711 reads through 663 faults of nodes. |
| The audit, one ledger node | [91302](../results/audit/7ab2f379-91302.txt) | All were kept: 4,105 reads through 640 faults. |
| The simulator | 20,000 to 29,999 | Passed. |
| The simulator, with changes of members | 30,000 to 31,999 | Passed. |
| `storm` | [34269](../results/85dd1616/storm.json) | No violation. |

`make mutants`, the default runs of `make powercut`, and `payroll-under-faults` were not repeated.
