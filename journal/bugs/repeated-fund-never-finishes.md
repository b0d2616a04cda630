# repeated-fund-never-finishes: an interrupted deposit never reached the treasury

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Each repeat without a reference exited 3 with "it is done".

**Cause.** It returned before taking the deposit in.

**Fix.** It takes the deposit in and funds the limits first. It still does not exit 0, since the clerk may mean a second deposit, and it exits 4 if it has sent anything.

**Cost.** None.

**Test.** `an_unfinished_withdrawal_is_shown_and_can_always_be_called_off`, in `apps/cli/tests/e2e/clerks/holds.rs`.
