# hold-stops-nothing-before-the-release: a late `--hold` exited 0 and held nothing, under the code of 0.2.0

**State:** fixed

**Found by.** An independent test of the fixes to money.

**How it showed.** A running pay then paid for good.

**Cause.** That code has no `hold`, and the client left it out in silence.

**Fix.** It exits 4, and says that it needs the new code. `reverse` works meanwhile.

**Cost.** So does a plain repeat of `pay --hold`, until the release.

**Test.** `apps/payroll-client/tests/firms/upgrading.rs`.
