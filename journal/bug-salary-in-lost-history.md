# salary-in-lost-history: a rejected salary was paid as $0 again if the ledger could not show its input
**State:** fixed

**Found by.** The author of the fix of [dropped-abandonment-counts-as-checked](bug-dropped-abandonment-counts-as-checked.md), as what that fix left.
An independent tester then reached it on a ledger with all its history, through a provider whose HTTP 429 had a JSON body that the command line takes for "no such receipt".

**How it showed.** Another program set a salary that is rejected, and paid it without a check. The ledger then had no receipt of that salary. The next run paid $0 and said that it was done. That breaks Y24.

**Cause.** A verdict needs the input, which only the transaction that set it holds. Some ledgers keep no old transactions or logs (geth indexes transactions for about a year), and an old block can be damaged.
To refuse such a salary would stop an honest firm's payday once its hires are a year old, so both clients passed it over if it had been paid before.

**Fix.** They open it instead, as the employer may. If it is zero, it counts as rejected, and must be set again. One that was never paid still holds up the run, and so does [any failure that may pass](bug-rate-limit-counts-as-lost-history.md).

**Cost.** Where history is lost, a pay waits for the key nodes, and the page asks for one more signature. A salary of $0 that was meant is then called rejected too, until it is set again.
If the employer's right to read a salary cannot be found either, the pay stops until that salary is set again.

**Test.** `a_rejected_salary_that_was_paid_before_is_named_although_the_ledger_has_lost_its_input`, in `e2e/files.rs`, was expected to fail. It now passes, and also wants the worker named. Its twin in `web/test/periods.test.ts` failed without the fix.
Replaced: the page's three cases of "… history holds up only a salary that was never paid" had a salary of $0, which is now refused. They have one cent, and the same assertions.

**Attack.** Not yet attacked.
