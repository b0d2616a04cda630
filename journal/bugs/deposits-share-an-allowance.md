# deposits-share-an-allowance: deposits at the same time took each other's allowance

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** Of three that began together, two exited 4 with a bare error code.

**Cause.** Each approved just its own amount, and took the asset's refusal as final.

**Fix.** A refusal counts only if no other transaction of the owner's came in between. Otherwise the deposit begins again. Approving more than the amount was not chosen, since new code for the token could take that.

**Test.** `deposits_of_one_owner…` in `e2e/token.rs`, and `sdk/test/token-guards.test.ts`.
