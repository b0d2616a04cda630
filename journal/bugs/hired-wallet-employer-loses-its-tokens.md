# hired-wallet-employer-loses-its-tokens: an employer's wallet that was also hired saw $0.00

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** It could not spend its $8,000.

**Cause.** The worker's key came before the employer's.

**Fix.** The derived key comes first.

**Test.** `e2e/clerks/wallets.rs`.
