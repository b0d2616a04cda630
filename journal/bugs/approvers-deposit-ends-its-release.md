# approvers-deposit-ends-its-release: an approver who deposited could no longer release

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** Exit 4, "only the employer can prove that the treasury covers what is due".

**Cause.** Any new treasury voided the proof that the employer had left, even a larger one.

**Fix.** A funding outlasts deposits, which are never negative. It then keeps the present treasury, and does not replace it with its witness. Leaving the approver's deposit untaken was tried first, and made "it is in the treasury" untrue on the page.

**Cost.** One more slot is written by each request for a funding.

**Test.** `e2e/clerks/second_thoughts.rs` and `InFlight.t.sol`.
