# drawn-advance-shown-as-refused: the worker's page said "refused" for an advance that was drawn

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** A stranger sent the settlement first, and the page said "The contract refused the transaction". Or the worker declined the wallet's second prompt, a stranger settled, and the page said "User rejected the request". Both times the worker owed the money.

**Cause.** Anyone can settle a request, but the page judged the advance by the fate of its own transaction.

**Fix.** The page reads the outcome from the ledger (`apps/web/src/payroll/advance.ts`). It says "advanced" if a final block settles the request, whoever sent that, and it refuses only if a final block shows that the request can never be settled.
Otherwise it says that the outcome is not known, and that anyone can still settle it. A rejected remainder no longer counts as a refusal when the whole headroom is drawn, since that request is still good.

**Cost.** A few more calls to the ledger for each advance.

**Test.** `apps/web/test/settled-by-another.test.ts`, which is the first case, and passes. It was made stricter: a drawn advance must be shown as drawn, where "not known" used to pass. It also has a fourth wallet, which declines while nobody settles. No test has a rejected remainder.

**Attack.** An independent review ran the four wallets again, and read the code for a reorganization, a second request with the same key, a change of terms, an expiry and a rejected amount. It found no way to a false "refused" or "advanced". A request that has expired is called unknown, which is safe. The changed test is stricter than the given one.

**Commits.** 9dc816d.
