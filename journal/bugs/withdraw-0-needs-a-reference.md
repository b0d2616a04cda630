# withdraw-0-needs-a-reference: the advice to run `withdraw 0` did not work

**State:** fixed

**Found by.** An independent review of the fixes.

**How it showed.** It exited 2 for lack of `--reference`.

**Cause.** The option was required whatever the amount.

**Fix.** Only other amounts need one.

**Cost.** Those now exit 3 without it, and not 2.

**Test.** `an_unfinished_withdrawal_is_shown_and_can_always_be_called_off`.
