# contract-wallet-money-unreachable: An employer with a contract wallet cannot reach its own money on the pages

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** Its $1,520 showed as $0.00, and creating a firm with empty payees was refused with "has no key".

**Cause.** A contract wallet's tokens are held by its reader key. The pages used the wallet's own address, except for a hired worker.

**Fix.** An empty payee, or the wallet's own address, stands for that key. `PurseCard` opens its money under Settings, and on the worker's page, where a former employer finds it too. The wallet gives the key its gas, as for a pay run, and a withdrawal goes to the wallet.

**Test.** `apps/web/test/where-money-goes.test.ts`.
