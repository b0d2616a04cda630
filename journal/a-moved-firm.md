# A moved firm: what is copied, and what is asked for

**The problem.** Independent tests found eleven bugs in moves. Five lost or revived something during the move, or went on using the old firm. The others came from each command joining the two firms in its own way.
The old contract cannot be changed, locked or handed to another key.

## Joining the two firms

| Option | Why, or why not |
|---|---|
| Post each worker's years in the new firm, as opening entries | The first plan. But the employer cannot read a worker's net or repayments in the old firm, and must not, so it could not post them. Nor can it list references, which are keyed hashes. And firms that 0.2.0 moved would still need the join. |
| One function in the shared client for everything | It would need a third client of the old contract, for its payslips, grants and proof of being genuine, beside the two that exist. |
| Whatever guards money or an approval is in the shared client, and each front has one file for reads and grants | Built first. `moving/earlier.rs` has references, double pay and the approver's step. `first_release/earlier.rs` and `firm/predecessor.ts` open figures, and tell known, absent and unreadable apart. It needs no migration. The cost is that those reads are still written twice. Six more bugs followed: a front asked the old firm only if the new one had no answer, and only with keys that the old firm knew. |
| **The shared client joins years and references, and a key seals what it alone can read for its successors** | Chosen. See below. |

Opening entries failed because only the employer is there at a move. But a key is always there when it prepares for its own successor: a spare is named, and a firm handed over, only in the new firm. So that is when each posts its own entries (`Carried.sol`), sealed under a secret that its successors get. That reaches firms that 0.2.0 moved, and costs nothing until a key changes.

- A reference cannot be listed, but all of a key's follow from one signature, which is carried.
- An entry names the handle of its gross, so it is void if another program pays in the old firm later.
- A handover first granted the heir a tax authority's copies. Those lack the retirement savings, cannot go to former staff or on to a second heir, and take about ten times the gas. They are still read, for firms that were handed over under 0.2.0.

Run numbers go on in the contract, which stores the label. Adding the old firm's count on reading would have renumbered the runs that 0.2.0 printed on payslips. On the command line, `Selection::find` is the only way to a run, and its result says which contract has it.

Grants, revocations and a tax authority's copy are still joined in one file of each front, since they take the old contract's own client.

## Changes during a move

| Option | Why, or why not |
|---|---|
| Refuse every change once a move has begun | A move can wait a whole period for a debt, and a dismissal cannot. |
| Only compare the version of the old terms | A dismissal does not raise it. |
| Copy again after the mark | A move that is killed there cannot tell a clerk's dismissal from its own. |
| **Compare the version in the mark, and make a dismissal in both firms** | Chosen. A command looks at the move once its change is final. If the mark is not there yet, the change will be carried. Otherwise it does not exit 0. |

## Repairs

A wrong day or a dropped deficit of an earlier move takes `correct-move`. Repeating `move` could have done both, but a repeat must change nothing: an old script would undo a corrected day, and a treasury that was restated by hand would lose the deficit twice.
