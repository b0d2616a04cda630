# recovery-leaves-tokens: a worker who recovered a lost key got none of its tokens back

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A worker named a spare, was paid $2,800, sent $10, drew $300, lost the key and recovered. The spare had nothing of that, and the next pay still repaid the advance.

**Cause.** A token's accounts are bare keys, and `recover` never reached the token.

**Fix.** `recover` has the token hand over the former key's balance, deposits and newest 12 credits. `recoverTokens` fetches the rest, and whatever arrives later, and works for recoveries from before this code too. `veilpay recovery use` sends both, so running it again is the cure for those. Nothing more is fetched from a key that is in use again.

Two attempts to guess whether a later key is the worker's own [took a helper's tokens](hand-back-takes-anothers-pay.md). So such a key now says it, with `declareKey`, and no client names a recovery address until it has. Either default would lose money for somebody.
The same holds for a contract wallet's reader, whose tokens the next reader can fetch in the same way. The page declares the reader that it derives.

**Cost.** A second `recovery set` needs an option, and takes one more transaction. So does a wallet's first visit to the page. A later key that named its spare under 0.2.0 must name it again. A spare can now take all that the key holds of the firm's token, also what others paid it. Forwarding later credits inside the token was not built: one firm's recovery would then end an address for every other firm.

**Test.** `Recovery.t.sol`, and `Release.t.sol` for an earlier recovery. `e2e/clerks/gasless.rs` and `where-money-goes.test.ts` lose two keys.
