# recovery-promises-withdrawn-money: the page said that a spare gets "your money"

**State:** fixed

**Found by.** An independent test of the pages, as a new user.

**How it showed.** What was withdrawn stayed with the lost key, and neither screen said so. The spare itself was told "This firm has not hired you".

**Cause.** No recovery can move an ERC-20, and the words did not tell it from the encrypted balance. The page never looked for who names a visitor.

**Fix.** Both cards say what stays, and a takeover names the plain balance that it leaves. A spare is told whose it is.

**Test.** `apps/web/test/where-money-goes.test.ts`.
