# taken-before-final: the page said "You have already taken 1 advance" of one that a reorganization could still drop

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network, suspected it.

**How it showed.** A review suspected it, and a test showed it. An advance was settled in a block that was not final, the worker asked again, and the page said that it was taken. If that block was dropped, the worker counted on money that was never drawn.

**Cause.** The page looked for earlier advances in the newest block only.

**Fix.** It says so only once the final block shows the same advances, and until then says that it waits for finality. If they are dropped, it goes on with the advance, or says that the headroom changed.

**Cost.** The question comes up to six blocks later after a recent advance or pay, and takes three more calls.

**Test.** Both cases of "an advance is called taken only once it is final" in `apps/web/test/stale.test.ts` fail without the fix. They use a scripted ledger.

**Attack.** An independent review broke it. The page compared only the credit's version, and after a reorganization a pay can give the same version as the dropped advance did. The page then said "You have already taken 1 advance" of one that was gone.
It now also compares the headroom, and goes by the credit that it read only while the ledger still shows that one. The case "gives way to a pay of the same version" fails without that. The pages' story and `referenced-advance.test.ts` were run too.

A second review attacked that repair by reading, and it held. A headroom that an advance left is a handle of that request's own input, so no other history has both it and the version. Once a debt is repaid the headroom is the limit again, but then the page only says that it cannot tell.

**Commits.** 02e5144, cdfd621.
