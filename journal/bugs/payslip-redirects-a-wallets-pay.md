# payslip-redirects-a-wallets-pay: opening a payslip changed which key got a wallet's pay

**State:** fixed

**Found by.** An independent attack on the fixes, as a suspicion.

**How it showed.** After `payslip --wallet`, pay went to the signer's own key, and no longer to the page's reader or to another signer.

**Cause.** Every command of a worker named its own key as the reader.

**Fix.** The command line uses the page's reader if it can derive that. In a firm with a token, a command that only shows something refuses to replace another signer.

**Cost.** That signer first runs `recovery use`.

**Test.** `e2e/clerks/wallets.rs`.
