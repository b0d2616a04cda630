# twin-change-is-refused: a change was refused although it was done

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Of two equal `hire`, `reverse` or `terms` commands that overlapped, one exited 4.

**Cause.** The other had raised the terms' version.

**Fix.** After that refusal the job is prepared again, and is done if nothing of it is left. A job that sets terms, a name, rates, payees or the year always has steps, so it is done if all that it sets is so under one version. The other change has voided every older approval, as this one would have.

**Cost.** None.

**Test.** `a_command_that_another_clerk_overtakes_says_what_is_true`, in `apps/cli/tests/e2e/clerks/holds.rs`.
