# dry-run-passes-a-short-repeat: a dry run passed due payments that the treasury could not cover

**State:** fixed

**Found by.** An independent test of the fixes to money.

**How it showed.** The dry run exited 0, and the pay 4.

**Cause.** With no payment left to make, only the funding looked at the treasury.

**Fix.** The first check of such a file does.

**Cost.** One more decryption.

**Test.** `apps/payroll-client/tests/firms/holds.rs`.
