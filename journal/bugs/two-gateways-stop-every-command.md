# two-gateways-stop-every-command: two gateways that overstated finality stopped every command

**State:** fixed

**Found by.** An independent test of the fix of [stale-backends-show-the-past](stale-backends-show-the-past.md), which caused it.

**How it showed.** With blocks of 4 s, two of three gateways claimed a far later final block. Every command then exited 6, and blamed a sound endpoint, against promise R11.

**Cause.** On such a chain a final block is always old, so the gateways' majority alone decided whether the endpoint had stopped.

**Fix.** An endpoint whose head is under 20 s old has not stopped. Both clients believe it if any one gateway is no further.

**Cost.** Such liars still cost each command 3 s. They can also hold it up while the chain makes no block for 20 s, or the client's clock is that far ahead: the client then hears just what a stopped endpoint and two honest gateways would say.

**Test.** `two_of_three_gateways_outweigh_only_an_endpoint_that_has_stopped`, in Rust and in the SDK.
