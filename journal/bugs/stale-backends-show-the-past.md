# stale-backends-show-the-past: an endpoint that had stopped passed for the present

**State:** fixed

**Found by.** A reading of the source and the manual.

**How it showed.** `payroll treasury` through an endpoint whose final block stood still would give an old figure, with exit code 0.

**Cause.** An old block can also mean an idle chain or a wrong clock, so clients never looked at its age.

**Fix.** A client asks the gateways for their final block. If more than half of them have a later one, and the endpoint does not catch up, it counts as unreachable. The Rust client does that when a command connects, and the SDK before a balance or a movement. The age alone was ruled out, since it would refuse every idle chain.

At first they asked only about a final block that was over 20 s old, so a shorter lag went unseen. They now always ask, and go on at the first gateway that is no further than a new block. A firm's pages poll, and keep the 20 s: each open page would otherwise call every gateway every few seconds.

**What no client can see.** A lag that half of the gateways share, or cannot answer for: it then hears nothing that an idle chain would not say. And while the endpoint's head is under 20 s old, a lag that any one gateway shares or denies. That is just what a sound endpoint, one honest gateway and two liars would say, and promise R11 has the client go on then.

**The cure** (53c71471). An independent review found that argument too wide, and the check had by then caused [two](two-gateways-stop-every-command.md) [bugs](healthy-op-node-is-called-behind.md) of its own. Waiting until the head moves would cost every command up to 20 s on an idle chain, and still miss a lag that the gateways share. So no figure claims to be the present any more. Each names the endpoint's final block and its time: in a command's text and JSON, on a firm's pages, and through the SDK's `getAsOf`. The check stays, since it keeps a change from being judged by an old state.

**Cost.** One call to each gateway for each command, balance and movement, one more read of the final block if that has moved on meanwhile, and 2 s if none answers. A majority of gateways that lie can [delay clients](two-gateways-stop-every-command.md) on a chain with slow finality, and on any chain while no honest one answers.

**Test.** `a_poor_endpoint_gives_the_present_figures_or_none_and_holds_no_command_past_its_time_out`, in `apps/cli/tests/e2e/clerks/mishaps.rs`. Also "an endpoint that has stopped gives no balance, and an old block alone refuses none", in `sdk/test/endpoint-faults.test.ts`.
For short lags, `an_endpoint_that_hears_late_of_finality_is_known_to_lag_unless_a_gateway_is_no_further`, and "so is one that is only some seconds behind…" in `sdk/test/short-lags.test.ts`, which lost its mark.
