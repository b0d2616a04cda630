# payroll-bug-is-a-token-bug: a flaw in the code of firms could mint or move anybody's tokens

**State:** open

**Found by.** A review of the manual, which states it. No such flaw is known.

**Cause.** `credit`, `handOver` and `dedicate` take the word of any genuine firm. Nobody may read all that a firm holds, so nobody could prove a spend of it. The loss is bounded only by the token's ERC-20.

**Left to try,** from an independent review: the token could hold a key's own signed consent to a handover, or an escrow for each worker that only proved spends fill and empty. The second takes a proof for each payment.
