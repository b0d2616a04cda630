# quota-before-final: `quota request` exited 0 before the quota was final

**State:** fixed

**Found by.** An independent tester of the clients, by reading. It was then shown on real processes.

**How it showed.** When the command had ended, the final block showed no quota. A reorganization could still take it away.

**Cause.** The registrar answers once a block holds the quota, and the command waited for nothing more.

**Fix.** It waits until a final block has the bucket that the newest has, and exits 8 if `--timeout` passes first. The libraries' `request` and `requestQuota` promise only a block, as before.

**Cost.** A round of finality.

**Test.** `a_requested_quota_is_final_when_the_command_ends` in `e2e/registrar.rs`, which failed before the fix.

**Attack.** An independent tester ran seven requests on three replicas: a first, its repeat, four whose block a reorganization dropped, and one after the registrar had set the quota to zero. Each exited 0, and the final block then had the quota. The time-out was not tried.

**Commits.** 2e44937.
