# payroll-bug-is-a-token-bug: a flaw in the code of firms could mint or move anybody's tokens

**State:** open

**Found by.** A review of the manual, which states it. No such flaw is known.

**Cause.** `credit`, `handOver` and `dedicate` take the word of any genuine firm. Nobody may read all that a firm holds, so nobody could prove a spend of it. The loss is bounded only by the token's ERC-20.

**Left to try,** from an independent review. Neither was built:

- The token could hold a key's own signed consent to a handover. A flaw could then move no tokens, but could still mint them through `credit`, and withdraw the same ERC-20. Keys that are lost already could give no consent.
- An escrow for each worker, which only proved spends fill and empty, would close that. It takes a proof and a public decryption for each payment, where a run now takes one funding, and a new form of every firm's money.

A public cap on each firm's credits would take a comparison, which the cipher does not have.

**Test.** `test_expectedToFail_aFirmsCodeCannotMove…` in `KnownIssues.t.sol`, which calls the token as a firm.
