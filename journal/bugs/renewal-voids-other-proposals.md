# renewal-voids-other-proposals: sending one proposal voided another

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** After a change of officers, an approved pay with notes voided an approved deposit.

**Cause.** Each proposal renewed the firm's secret in its own way, so a renewal had to raise the terms' version.

**Fix.** The next secret follows from the last and from the key of proposals, which no former officer knows. So all proposals renew alike. `renewProfiles` names the text that it replaces, does nothing if another has come first, and raises no version under an approver. The approver works the renewal out for itself, since a reference would count anew under any other secret. No step may make the key of proposals, or officers who leave could pick it.

A first attempt renewed only in jobs that write a text. It left the pay with notes, and let a former officer test guesses of a withdrawal. A renewal by the employer alone was rejected, since it could then wreck the profiles without its approver.

**Cost.** A proposal that comes second sends renewal steps that do nothing. A proposal from before the release of code lacks the renewal, and must be made anew. One that writes to a worker is still made anew if that worker changes its key and another job renews for it first, since the former key could read its text.

**Test.** `tests/firms/renewals.rs`, `Secrets.t.sol` and `e2e/clerks/side_by_side.rs`.
