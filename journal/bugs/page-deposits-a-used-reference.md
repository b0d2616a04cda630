# page-deposits-a-used-reference: the page took another amount under a colleague's reference

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** After the approver's or a signer's deposit, the page deposited another amount under the same reference.

**Cause.** It asked only about that very amount. And nobody but a wallet's signer knew that its key had deposited.

**Fix.** Both fronts ask about every key in the firm's `depositors`, and a signer adds itself before its first deposit. That alone let two deposits of the same moment through. So the token now asks the firm whether a sender is one of those, and if so refuses every later deposit under that reference. A stranger cannot use a reference up.

**Cost.** One more transaction for each signer.

**Test.** `InFlight.t.sol`, the race in `e2e/clerks/lost_signers.rs`, "a contract wallet's firm pays its employer where the employer can spend", and `apps/web/test/money-once.test.ts`.
