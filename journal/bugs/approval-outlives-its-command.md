# approval-outlives-its-command: a change that was refused could still be sent

**State:** partly fixed

**Found by.** A reading of the threat model.

**How it showed.** `payroll year` exited 4 because a run was due. Once it was not, whoever had seen the signed step could start the year.

**Cause.** A refusal did not void the approval, and many obstacles pass with no change of terms.

**Fix.** The shared client cancels an approval that the contract has refused, or reports an unknown outcome if it cannot.

**Cost.** One transaction after such a refusal, and a prompt on the page.

**Still open.** A command that is killed can send nothing more, and the ledger cannot tell its signature from that of a slow command. So its steps, spends and advances can land until they expire, or until `payroll abandon` voids the steps. No such command has said that nothing happened. A refused proposal still stands for its four days. The fix left to try is to cancel it too, or to report an unknown outcome. Cancelling would cost a new second approval after every refusal.

**Test.** `e2e/clerks/second_thoughts.rs`.
