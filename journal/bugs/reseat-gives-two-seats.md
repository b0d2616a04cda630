# reseat-gives-two-seats: a restore could leave one address in both committees
**State:** fixed

**Found by.** An independent test of the operators' tools, by reading.

**How it showed.** An operator left and became a key node, both in lost blocks. `reseat` made it a key node while the restored roster still listed it as an operator. Replacing it there, as the manual asks, then took its key node's role away too, so that it could neither approve nor sign.

**Cause.** `approve` refuses a second seat, and `reseat` did not look.

**Fix.** `reseat` gives that operator's seat to an address that nobody holds.

**Test.** `test_anOperatorWhoBecameAKeyNodeInLostBlocksHasOnlyThatSeat`.
