# handover-strands-a-wallets-tokens: no command reached a former employer's tokens

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** After a handover, `token --wallet` was refused.

**Cause.** It chose the derived key only for a firm's present employer.

**Fix.** That key is the default for a wallet.

**Test.** `e2e/clerks/lost_signers.rs`.
