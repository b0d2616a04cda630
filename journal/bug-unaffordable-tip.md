# unaffordable-tip: a stranger who raised the suggested tip stopped accounts that had little money
**State:** fixed

**How it showed.** A review of [many-accounts](bug-many-accounts.md) gave a sender a suggestion of 1 gwei. Its account could pay the base fee thousands of times over, and it refused to send for lack of funds.
By reading, one crowded block and one high bid lift the bundled ledger's suggestion that far, for almost nothing. A full pay batch then needs 0.12 ether, where it needed under a millionth.

**Cause.** The sender checked its balance against the suggested tip, though most of each block needs no tip.

**Fix.** If the balance does not cover the suggested tip, the transaction is sent without one. Dearer versions are still offered later, and the ledger takes the dearest that the account can afford.

**Cost.** Such a transaction has only its turn, so a crowd can delay it. An account that can afford the tip on each of several transactions, but not on all, still tips on each. By reading, the later ones are then cancelled and must be sent again.
Browser wallets choose their own fees.

**Test.** `recovering::an_account_that_cannot_afford_the_suggested_tip_sends_without_it`, in `crates/chain`, which is the first case. It failed without the fix.

**Attack.** Not yet attacked.
