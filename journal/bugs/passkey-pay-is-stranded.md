# passkey-pay-is-stranded: a worker whose wallet signs differently each time could never collect

**State:** fixed

**Found by.** An independent comparison with real wallets.

**How it showed.** After payday the page said "Use another wallet", and offered neither collecting nor a spare.

**Cause.** Its pay could go only to a reader, which had to follow from a signature that repeats.

**Fix.** [The wallet holds its money, and names a random reader](../wallets-hold-their-money.md), which is shown the pay from before.

**Test.** `Wallets.t.sol` and `e2e/clerks/wallets.rs`.
