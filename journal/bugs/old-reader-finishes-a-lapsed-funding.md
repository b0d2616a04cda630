# old-reader-finishes-a-lapsed-funding: a wallet's leaked reader could finish a funding whose hour had passed

**State:** fixed

**Found by.** [An independent test of wallets and spares](../checks-of-wallets-and-witnesses.md).

**Cause.** `Holds._checkReleased` asked for any role, and did not pass `_checkRole`, which shuts such a reader out.

**Fix.** Until that reader is replaced, only the officers count there. Since fundings became tables, two other rules come first: a funding that earlier code asked for is stale after the release, and a firm with such a reader can ask for no new one. So by reading, the check can no longer be reached.

A reader that was last used under 0.2.0 can still spend until its wallet signs in, and no contract can end that. Under that code a wallet could name any address as its reader. So the ledger is the same whether a wallet derived the key, or a stranger's wallet named somebody else's. Freezing on the wallet's word would let anybody freeze anybody's tokens, and any way for the key to object would serve its thief too. Only the signature that the key follows from tells the two apart, and bringing that is what signing in does. It stands among [the limits](../../docs/limits.md).

**Test.** `test_aLeakedReaderFinishesNoFundingWhoseHourHasPassed` holds those two rules. It would pass without the check.
