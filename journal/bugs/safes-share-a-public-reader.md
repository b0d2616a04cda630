# safes-share-a-public-reader: a wallet that signs on the chain had a reader that anybody could derive

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** An unrelated Safe was shown another's $8,000, and withdrew it.

**Cause.** Such a wallet's signature is empty, or only addresses and offsets.

**Fix.** The pages name no reader, and ask for no proposal's key, unless the signature has 64 bytes in a row that are not padded like those. A Safe that is owned by a Safe has its owners' signatures further back, and [all of it counts now](one-owner-holds-a-safes-money.md).

**Cost.** Such a wallet must sign off the chain. A firm that it has from 0.2.0 still opens, with a warning, and can be handed over.

**Test.** `an_approval_on_the_chain_holds_no_secret`, and `apps/web/test/multisig.test.ts`.
