# removed-spare-keeps-a-signers-tokens: a signer's consent outlived its spare

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** The next signer named the same spare again, which fetched her $8,000.

**Cause.** Removing the spare left it as her heir.

**Fix.** A change of the spare voids the present reader's consent.

**Cost.** One write, for contract wallets only.

**Test.** `test_aSignersOwnTokensGoToNoSpareThatWasRemoved…` in `Recovery.t.sol`.
