# register-keeps-old-name: An open register keeps a name that was changed

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** It showed the old name until the next payment.

**Cause.** It was read again only when the treasury changed.

**Fix.** It also follows the terms' version.

**Test.** `apps/web/test/office-words.test.ts`.
