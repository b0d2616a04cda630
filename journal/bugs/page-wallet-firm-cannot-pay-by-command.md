# page-wallet-firm-cannot-pay-by-command: a wallet's firm from the page could pay nothing out on the command line

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** `withdraw` exited 8 for ever, and `pay` and `release` exited 4.

**Cause.** The firm's reader was the page's key. The command sent the proof of funds from the signer's own, which has no role.

**Fix.** Any call that is refused for that is sent again under the wallet's signature.

**Cost.** None.

**Test.** "a contract wallet's firm pays its employer where the employer can spend", in `apps/web/test/where-money-goes.test.ts`.
