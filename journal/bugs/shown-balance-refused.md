# shown-balance-refused: The balance cannot be entered as the page shows it

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** A withdrawal of the shown $5,154.125 was refused for its three decimals.

**Cause.** Three decimals were always refused, since `1.250` may mean thousands.

**Fix.** They are refused only where they could be thousands, and not even then if the text is the shown balance.

**Test.** `apps/web/test/where-money-goes.test.ts`.
