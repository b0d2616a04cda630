# one-owner-holds-a-safes-money: a multisig's reader followed from its first owner's signature

**State:** fixed

**Found by.** A test that failed by chance, and then an independent test of the pages.

**How it showed.** One owner of a Safe that needs two derived its reader, and sent itself $8,000. Two pairs of owners with the same first signer had one reader, and the test of a Safe was changed to avoid that.

**Cause.** Only the first 64 bytes of the signature were hashed.

**Fix.** All of it is. A reader of 0.2.0 still opens its firm, whose page says that others may have it, and replaces it with its money. The secret of a worker's references had the same flaw, and is now random for such a wallet, unless it has drawn before.

**Cost.** Spending takes a key that can decrypt, so whoever sees the whole signature can still spend what the reader holds. The threat model says so.

**Test.** `apps/web/test/multisig.test.ts`, whose two pairs now always begin with the same owner.
