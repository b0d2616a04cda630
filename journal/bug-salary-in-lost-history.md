# salary-in-lost-history: a rejected salary is paid as $0 again if the ledger cannot show its input
**State:** open

**Found by.** The author of the fix of [dropped-abandonment-counts-as-checked](bug-dropped-abandonment-counts-as-checked.md), as what that fix leaves.

**How it showed.** In a test, another program set a salary that is rejected, and paid it without a check. The ledger then had no receipt of that salary. The next run paid $0 and said that it was done. That breaks Y24.

**Cause.** A verdict needs the input, which only the transaction that set it holds. Some ledgers keep no old transactions or logs (geth indexes transactions for about a year), and an old block can be damaged. Backends that answer every repeat of the read as if they were behind look the same.

**Fix.** None. To refuse a salary that cannot be read would stop an honest firm's payday once its hires are a year old. So only one that was never paid holds up the run, until it is set again. Opening the salaries instead was not tried: it would make payday wait for the key nodes, and a zero may be meant.
[Any other failure](bug-rate-limit-counts-as-lost-history.md) stops the run, which can be tried again.

**Cost.** Before, a salary that only one run had paid stopped the next run if it could not be read. Now it does not.

**Test.** `a_rejected_salary_that_was_paid_before_is_named_although_the_ledger_has_lost_its_input`, in `e2e/files.rs`, is expected to fail. The page behaves alike.

**Attack.** Not yet attacked.
