# pay-exits-0-after-a-reversal: `pay` said that it had paid a reversed payment

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Another clerk reversed one payment and released, while the funding was on its way.

**Cause.** The file was confirmed only before the funding, and any funding counted as this one.

**Fix.** If somebody else has funded it, the file is confirmed again. See [what-a-release-pays](../what-a-release-pays.md).

**Cost.** None.

**Test.** `a_command_that_another_clerk_overtakes_says_what_is_true`, in `apps/cli/tests/e2e/clerks/holds.rs`.
