# healthy-op-node-is-called-behind: an endpoint that heard late of finality counted as unreachable

**State:** fixed

**Found by.** An independent comparison with real chains.

**How it showed.** Commands exited 6. An OP node asks for finality every 384 s, so two healthy ones differ for minutes.

**Cause.** The check against [stale backends](stale-backends-show-the-past.md) gave an endpoint 3 s to hold final what the gateways did.

**Fix.** Only an endpoint that lacks that block is refused. Another is read, with a warning, as of its own final block. A change first waits for it to catch up, or it could find something done that has been undone since.

**Test.** `an_endpoint_that_hears_late_of_finality_is_known_to_lag_unless_a_gateway_is_no_further`, its twin in the SDK, and `a_poor_endpoint_gives_the_present_figures_or_none_and_holds_no_command_past_its_time_out`.
