# dealer-leaves-no-signature: a ceremony could end although its proof could never be finished
**State:** fixed

**Found by.** An independent test of the operators' tools, by reading.

**How it showed.** A leaver that was stopped for good just after it dealt had not signed the ceremony's proof. With just a threshold of dealers, a restore could then not bring that change back.

**Cause.** A key node dealt first, and signed a block or two later.

**Fix.** It signs first, and deals only once that has worked: an independent test lost a change to one failed call while the two were merely in that order. A ceremony takes those blocks longer, while the old shares still answer.

**Test.** `whoever_has_dealt_has_signed_its_part_of_the_proof`.
