# approver-address-off-screen: A request's recipient runs off a phone's screen

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** The approver could not see the whole address that a withdrawal went to.

**Cause.** The sentence did not break long words.

**Fix.** It breaks them.

**Test.** `apps/web/test/office-words.test.ts`.
