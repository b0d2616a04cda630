# taken-before-final: the page said "You have already taken 1 advance" of one that a reorganization could still drop

**State:** fixed

**How it showed.** A review suspected it, and a test showed it. An advance was settled in a block that was not final, the worker asked again, and the page said that it was taken. If that block was dropped, the worker counted on money that was never drawn.

**Cause.** The page looked for earlier advances in the newest block only.

**Fix.** It says so only once the final block shows the same advances, and until then says that it waits for finality. If they are dropped, it goes on with the advance, or says that the headroom changed.

**Cost.** The question comes up to six blocks later after a recent advance or pay, and takes three more calls.

**Test.** Both cases of "an advance is called taken only once it is final" in `web/test/stale.test.ts` fail without the fix. They use a scripted ledger.

**Attack.** Not yet attacked.
