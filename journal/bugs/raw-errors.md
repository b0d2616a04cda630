# raw-errors: Creating a firm fails in a library's words

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** Without gas it said "The total cost (gas * gas fee + value)…". An empty rate gave `"" is not a plain number`.

**Cause.** The sponsorship was sent past the code that explains failures, and rates were checked without their names.

**Fix.** The first now says whom to ask for gas, and the second names the field.

**Test.** `apps/web/test/office-words.test.ts`.
