# references-count-per-sender: both officers deposited under one reference

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Each ran `fund 50000 --reference january`, and the firm got $100,000.

**Cause.** The token kept references for each sender.

**Fix.** Deposits use the token's `deposit`, which counts once for a firm, and look at both officers' earlier ones. The page asks for that before it sends.

**Cost.** None.

**Test.** `an_unfinished_withdrawal_is_shown_and_can_always_be_called_off`, in `apps/cli/tests/e2e/clerks/holds.rs`.
