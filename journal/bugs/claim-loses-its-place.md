# claim-loses-its-place: a stranger at a worker's address kept its advance from being signed
**State:** fixed

**Found by.** An independent review of the fix of [public-lockout](public-lockout.md).

**How it showed.** A stranger at the reader's own address kept 10,000 true claims open for a public value. On real processes, with one gateway, the reader's claim was not signed in 100 s, while 36,258 of the stranger's were. It ended with `TooFewKeyNodes`, though every key node was up.
That breaks promise R17, by which a bound costs time and never an answer. With 3,000 claims it took 6.7 s.

**Cause.** Both clients gave a claim up after 16 s and made it again, which put it at the back of the gateway's queue. So it never reached the front of a longer one. A gateway has room for about 13,000 claims (worked out).

**Fix.** A call with a claim has no time-out of its own, as that of a read has none. The other gateways are still called 300 ms apart, and the read's deadline still ends it.
The order at the gateway is unchanged. A stranger at the reader's own address still stands ahead of it, with eight claims for each other tenant, and with all that it has for the reader's. Its claims are as true as the reader's, so that delay is a form of [same-address-flood](same-address-flood.md).

**Cost.** A gateway that holds a claim for ever is no longer called again, nor blamed for it.

**Test.** The Rust client's `a_claim_keeps_its_place_however_long_the_gateways_queue_is`, which takes 17 s, and the SDK's "a claim keeps its place however long the queue at the gateway is". Both failed before. The first case, run again: with 10,000 claims the reader had its signatures after 38 s.

**Attack.** An independent review found no way for a bad gateway to hold a client longer than before. In both clients the next gateway is called on the clock, whatever the earlier ones do, and the deadline ends all calls (read).
It added `a_gateway_that_holds_a_claim_for_ever_does_not_hold_its_reader`, in which two of three hold it. An honest gateway still ends a claim whose key nodes are silent after 15 s, and is then called again (read).
A connection to an honest gateway that dies in silence is now found as a read's is: by pings in the Rust client, and by the browser in the SDK. The first case was not run again.

**Commits.** 26fcfed.
