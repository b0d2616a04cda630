# pruned-dealings: a ledger that pruned old receipts took the key with them

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client, suspected it from the code.

**How it showed.** Four key nodes made the key and were stopped. Their endpoint then gave no receipts for the blocks of the dealings, as a ledger that prunes its history does. No node ever became ready again.
A key node rebuilds its share at every start, so once no endpoint had those receipts, five restarts would have lost every value for good.

**Cause.** The dealings were only in logs. The ledger promises to keep its state, and not its logs.

**Fix.** `KeyGeneration` keeps each dealing in storage, and key nodes read them with `dealingOf` from the final state. The contract refuses a dealing that is empty, or so long that it could not be read and complained about.
Nodes no longer decode the `Dealt` event.

**Cost.** Storing a dealing for 13 key nodes takes about a million gas (worked out: 45 words), once for each key node and attempt. The contract's code changed, and with it its address, so a network must be deployed anew.
Operations and requests are still events, so ciphertexts that every operator has lost can be rebuilt only from an endpoint that has the history. docs/chain.md now says so. Reading old payslips on a pruned ledger was not tried.

**Test.** `the_key_outlives_a_ledger_that_has_pruned_the_blocks_of_its_dealings` in `nodes/keynode/tests/ceremony.rs` is the first case: it fails without the fix, and passes with it. `test_aDealingIsKeptAndCannotBeEmptyOrTooLongToRead` holds the contract.
The event left the list of those that `crates/protocol/tests/garbage.rs` decodes.

**Attack.** An independent review saw the contract's test fail without the storage, and again without the bounds on length. It only read the rest, and found no hole.
It worked out that the largest honest dealing, for 64 key nodes, takes about 5.2 million of the 6.6 million gas that is offered, and that an empty or unfinal dealing is waited for and never complained about.
The list in `garbage.rs` still has every event that nodes decode.

**Commits.** 8217519.
