# withdrawal-cannot-be-called-off: a held run forced a wrong withdrawal through

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `withdraw 0` asked for a release, which paid the $30,000 out.

**Cause.** Calling off was a withdrawal of nothing, and so needed a funding.

**Fix.** It is a call of its own, which either officer can make at any time. It also voids approvals that are on their way.

**Cost.** `withdraw 0` voids open proposals too.

**Test.** `an_unfinished_withdrawal_is_shown_and_can_always_be_called_off`, in `apps/cli/tests/e2e/clerks/holds.rs`.
