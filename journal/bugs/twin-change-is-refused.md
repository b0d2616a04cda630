# twin-change-is-refused: a change was refused although it was done

**State:** partly fixed

**Found by.** An independent test of the command line.

**How it showed.** Of two equal `hire` or `reverse` commands that overlapped, one exited 4.

**Cause.** The other had raised the terms' version.

**Fix.** After that refusal the job is prepared again, and is done if nothing of it is left. `terms` always has steps, so it is still refused, and asks to be run again.

**Cost.** None.

**Test.** `a_command_that_another_clerk_overtakes_says_what_is_true`, in `apps/cli/tests/e2e/clerks/holds.rs`.
