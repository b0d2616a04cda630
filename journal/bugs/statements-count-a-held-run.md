# statements-count-a-held-run: statements counted a held run without a warning

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** The run landed just after the command had begun.

**Cause.** The warning went by the state at the start.

**Fix.** It goes by the states before and after the sums were read.

**Cost.** None.

**Test.** `a_command_that_another_clerk_overtakes_says_what_is_true`, in `apps/cli/tests/e2e/clerks/holds.rs`.
