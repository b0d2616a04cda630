# stale-backends-show-the-past: an endpoint that had stopped passed for the present

**State:** partly fixed

**Found by.** A reading of the source and the manual.

**How it showed.** `payroll treasury` through an endpoint whose final block stood still would give an old figure, with exit code 0.

**Cause.** An old block can also mean an idle chain or a wrong clock, so clients never looked at its age.

**Fix.** A client asks the gateways for their final block. If more than half of them have a later one, and the endpoint does not catch up, it counts as unreachable. The Rust client does that when a command connects, and the SDK before a balance or a movement. The age alone was ruled out, since it would refuse every idle chain.

At first they asked only about a final block that was over 20 s old, so a shorter lag went unseen. They now always ask, and go on at the first gateway that is no further than a new block. A firm's pages poll, and keep the 20 s: each open page would otherwise call every gateway every few seconds.

**What no client can see.** A lag that half of the gateways share, or cannot answer for: it then hears nothing that an idle chain would not say. And while the endpoint's head is under 20 s old, a lag that any one gateway shares or denies. That is just what a sound endpoint, one honest gateway and two liars would say, and promise R11 has the client go on then.

**Still open.** An independent review found that argument too wide. Liars may cost time, so a client could wait until the head moves or is 20 s old. The pages' 20 s are a choice too. Neither case has a test.

**Cost.** One call to each gateway for each command, balance and movement, one more read of the final block if that has moved on meanwhile, and 2 s if none answers. A majority of gateways that lie can [delay clients](two-gateways-stop-every-command.md) on a chain with slow finality, and on any chain while no honest one answers.

**Test.** `a_poor_endpoint_gives_the_present_figures_or_none_and_holds_no_command_past_its_time_out`, in `apps/cli/tests/e2e/clerks/mishaps.rs`. Also "an endpoint that has stopped gives no balance, and an old block alone refuses none", in `sdk/test/endpoint-faults.test.ts`.
For short lags, `an_endpoint_that_stopped_a_moment_ago_is_refused_unless_a_gateway_is_no_further`, and "so is one that is only some seconds behind…" in `sdk/test/short-lags.test.ts`, which lost its mark.
