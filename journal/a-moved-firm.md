# A moved firm: what is copied, and what is asked for

**The problem.** Independent tests found eleven bugs in moves. Five lost or revived something during the move, or went on using the old firm. The others came from each command joining the two firms in its own way.
The old contract cannot be changed, locked or handed to another key.

## Joining the two firms

| Option | Why, or why not |
|---|---|
| Post each worker's years in the new firm, as opening entries | The first plan. But the employer cannot read a worker's net or repayments in the old firm, and must not, so it could not post them. Nor can it list references, which are keyed hashes. And firms that 0.2.0 moved would still need the join. |
| One function in the shared client for everything | It would need a third client of the old contract, for its payslips, grants and proof of being genuine, beside the two that exist. |
| **Whatever guards money or an approval is in the shared client, and each front has one file for reads and grants** | Chosen. `moving/earlier.rs` has references, double pay and the approver's step. `first_release/earlier.rs` and `firm/predecessor.ts` open figures, and tell known, absent and unreadable apart. It needs no migration. The cost is that those reads are still written twice. |

## Changes during a move

| Option | Why, or why not |
|---|---|
| Refuse every change once a move has begun | A move can wait a whole period for a debt, and a dismissal cannot. |
| Only compare the version of the old terms | A dismissal does not raise it. |
| Copy again after the mark | A move that is killed there cannot tell a clerk's dismissal from its own. |
| **Compare the version in the mark, and make a dismissal in both firms** | Chosen. A command looks at the move once its change is final. If the mark is not there yet, the change will be carried. Otherwise it does not exit 0. |

## Repairs

A wrong day or a dropped deficit of an earlier move takes `correct-move`. Repeating `move` could have done both, but a repeat must change nothing: an old script would undo a corrected day, and a treasury that was restated by hand would lose the deficit twice.
