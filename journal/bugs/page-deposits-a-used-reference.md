# page-deposits-a-used-reference: the page took another amount under a colleague's reference

**State:** partly fixed

**Found by.** An independent test of the clients.

**How it showed.** After the approver's or a signer's deposit, the page deposited another amount under the same reference.

**Cause.** It asked only about that very amount. And nobody but a wallet's signer knew that its key had deposited.

**Fix.** Both fronts ask about every key in the firm's `depositors`, and a signer adds itself after its first deposit. Two officers who deposit different amounts under one reference in the same moment both succeed.

**Cost.** One more transaction for each signer.

**Test.** "a contract wallet's firm pays its employer where the employer can spend", and `apps/web/test/money-once.test.ts`.
