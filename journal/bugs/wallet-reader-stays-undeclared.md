# wallet-reader-stays-undeclared: an interrupted first visit left a wallet's tokens unable to follow it

**State:** fixed

**Found by.** An independent test of the fix of [recovery-leaves-tokens](recovery-leaves-tokens.md), which had caused it.

**How it showed.** The signer declined the second transaction. Later visits never sent it, and the next signer got $0 of $2,600.

**Cause.** The page declared a reader only while it named one.

**Fix.** It declares any reader that has not done so, also one that was named under 0.2.0.

**Test.** "a worker's reader of 0.2.0 is declared at its next visit…" in `apps/web/test/multisig.test.ts`.
