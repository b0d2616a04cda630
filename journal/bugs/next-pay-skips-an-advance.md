# next-pay-skips-an-advance: a pay passed over an advance that came while it was prepared

**State:** fixed

**Found by.** An independent check of clients' records.

**How it showed.** An itemised pay repaid $0 of an advance of $2,000 that was final before it. After a rise of the rates, a regular pay repaid 95.76% of one that it covered.

**Cause.** The client looked for debtors once, and the contract took a missing proof for a share of zero.

**Fix.** A step of itemised pay begins with `checkCovers`. If that refuses, the client proves the cover and sends the same step again. Regular pay needs no check: an advance now settles only while the salary is known to cover it, and an approval holds only while the terms stay. Proving a cover for everybody with credit would have taken two transactions for each.

**Cost.** A worker can delay its own step once, by two waits for finality. An advance that new terms overtake is asked for again by its client.

**Test.** `e2e/clerks/debtors.rs` and `InFlight.t.sol`.
