# exit-3-after-a-transaction: "nothing was sent" followed a transaction

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `withdraw` took deposits in, and then refused for lack of `--proposal`.

**Cause.** The options were checked last.

**Fix.** `pay` and `withdraw` check them first, and `withdraw` takes deposits in early only if it needs them.

**Cost.** None.

**Test.** `an_unfinished_withdrawal_is_shown_and_can_always_be_called_off`, in `apps/cli/tests/e2e/clerks/holds.rs`.
