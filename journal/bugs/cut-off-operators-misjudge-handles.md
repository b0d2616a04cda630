# cut-off-operators-misjudge-handles: a dropped operation was `accepted`, and a saved one `unknown`
**State:** fixed

**Found by.** An independent tester of the core.

**How it showed.** Three of four operators lost their ledger endpoint, and still answered the gateway. For as long as that lasted, `GET /v1/handles/{handle}` called an operation that had become final since then `unknown`.
One that they had computed before, and that a reorganization then dropped, was `accepted`. No plaintext or payment depends on these stages.

**Cause.** An operator is at the head of what it last heard, so one that hears nothing never lags, and [saved-unknown](saved-unknown.md) missed it.
And the gateway compared the height of the operators' block, which was on an abandoned fork, with its own finalized height.

**Fix.** An operator's reply carries its own finalized height, and the gateway believes it only that far. `accepted` needs more operators than may be bad to hold the handle's block final themselves.
`unknown` from an operator that has not reached the finalized block counts as `undetermined`. Before it says `unknown`, the gateway asks the ledger for that block, since it may have been cut off with them.
If the gateway and the operators can all reach only a stale backend, `unknown` is still as old as that backend. No node can know better then.

**Cost.** The reply to `/v1/handle` has one more field, so a new gateway cannot read an old operator's. A look-up that ends as `unknown` makes one call to the ledger.
A handle that was never emitted is `undetermined` in the moment between a block's becoming final and the operators' taking it in, and `accepted` can come that moment later.

**Test.** `operators_that_have_lost_the_ledger_make_no_handle_accepted` and `operators_that_have_lost_the_ledger_make_no_handle_unknown`, in `nodes/gateway/src/api/handles.rs`, fail if the operators' heights are ignored.
The tester's script, run again with seed 59113, gave `agreed` and `undetermined`. Its control without the cut still gave `unknown` and `accepted`. The gateway's own call to the ledger has no test.
Replaced tests: none. `returning.rs` takes the state out of the new reply, and asserts the same.

**Attack.** An independent tester cut three of four operators off the ledger, and one of two gateways too (seed 59710). One of the three also lied: a huge finalized height, a height of zero, `unknown` with a huge height, or junk. It asked again with the fourth paused, and while the links came back.
In 200 look-ups no dropped operation was `accepted`, and no saved one `unknown`. With no fault, a handle that was never emitted was `undetermined` in 15 look-ups of 150, at blocks of 500 ms.
The tester read the change to `returning.rs`. It only takes the state out of the reply, and every assertion, limit and timing is the same.

**Commits.** c31d4e2.
