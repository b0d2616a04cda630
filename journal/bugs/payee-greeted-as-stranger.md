# payee-greeted-as-stranger: A payee is told "This firm has not hired you"

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** The page then asked it to give its address to its employer.

**Cause.** Everybody but a worker got that sentence.

**Fix.** A payee is told that it is one.

**Test.** `apps/web/test/where-money-goes.test.ts`.
