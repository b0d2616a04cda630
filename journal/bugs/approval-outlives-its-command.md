# approval-outlives-its-command: a change that was refused could still be sent

**State:** partly fixed

**Found by.** A reading of the threat model.

**How it showed.** `payroll year` exited 4 because a run was due. Once it was not, whoever had seen the signed step could start the year.

**Cause.** A refusal did not void the approval, and many obstacles pass with no change of terms.

**Fix.** The shared client cancels an approval that the contract has refused, a proposal included, or reports an unknown outcome if it cannot.

**Cost.** One transaction after such a refusal, and a prompt on the page. A refused proposal needs a new second approval, and any payments that it has made are held.

**Still open, with no fix possible.** What a killed command has signed can land until it expires, or until `payroll abandon` voids its steps. Take two commands that have sent the same signed step, of which one is then killed and the other waits. The ledger gets the same bytes from both, and must take the second's. So it takes the first's. No such command has said that nothing happened.

**Test.** `e2e/clerks/second_thoughts.rs` and `e2e/clerks/side_by_side.rs`. What stays is `test_expectedToFail_aStrangerCannotSend…` in `KnownIssues.t.sol`.

An independent review agrees that no fix is whole. Shorter approvals that are renewed would narrow the hour, for one more prompt at each renewal and a new way for a large run to stop half way. Binding an approval to its sender would not help, since whoever holds the signed transaction up can send that.
