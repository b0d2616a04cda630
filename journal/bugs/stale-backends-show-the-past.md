# stale-backends-show-the-past: an endpoint that had stopped passed for the present

**State:** partly fixed

**Found by.** A reading of the source and the manual.

**How it showed.** `payroll treasury` through an endpoint whose final block stood still would give an old figure, with exit code 0.

**Cause.** An old block can also mean an idle chain or a wrong clock, so clients never looked at its age.

**Fix.** If the final block is over 20 s old, a client asks the gateways. If more than half of them have a later one, and the endpoint does not catch up, it counts as unreachable. The Rust client does that when it connects, the SDK before a balance or a movement, and a firm's pages at each poll. The age alone was ruled out, since it would refuse every idle chain.

A lag of under 20 s is not seen, nor one that half of the gateways share or cannot answer for. No client can see the second, since it then hears nothing that an idle chain would not say.

**Cost.** On a chain with slow finality, one call to each gateway for each of those. A majority of gateways that lie can [delay clients there](two-gateways-stop-every-command.md).

**Test.** `a_poor_endpoint_gives_the_present_figures_or_none_and_holds_no_command_past_its_time_out`, in `apps/cli/tests/e2e/clerks/mishaps.rs`. Also "an endpoint that has stopped gives no balance, and an old block alone refuses none", in `sdk/test/endpoint-faults.test.ts`.
