# collect-mixes-two-wallets: two wallets of one signer still mixed new pay

**State:** fixed

**Found by.** An independent test of the fix of [two-wallets-share-one-purse](two-wallets-share-one-purse.md).

**How it showed.** A wallet that had earned $700 withdrew $3,500, with exit code 0.

**Cause.** No command declared a reader of 0.2.0, so the token could not know that it was shared.

**Fix.** That of [collect-declares-no-reader](collect-declares-no-reader.md).

**Cost.** See there.

**Test.** `e2e/clerks/wallets.rs`.
