# usual-advance-outlives-the-state: on a slow link, a worker could not draw an amount that they had often drawn before

**State:** fixed

**Found by.** An independent tester of the clients.

**How it showed.** A worker had drawn $10 forty times. With round trips of 250 ms, the page said "Requested resource not found." after two minutes, and never offered "Take another". That breaks C18.

**Cause.** The page asked about each earlier repeat's key in turn, all at one block. The bundled ledger keeps state for 8 blocks before the final one, so the state was gone before the last key, and each retry began at the first.

**Fix.** A key that is used in a final block stays used, so those need no common block. The page counts them first, up to 32 in a round trip. Only the keys after them are read at one block with the credit.

**Cost.** Three more calls for an amount's first advance. Each 32 repeats still add a round trip.

**Test.** In `apps/web/test/long-waits.test.ts`: "an amount that was drawn 40 times is offered again", and the same for 520.

**Attack.** An independent tester drew $10 forty times on the page, in Chromium, on three replicas with blocks of 150 ms. With round trips of 250 ms it then offered "Take another" after 4 s, with the right count.
Nothing was drawn twice by two tabs that confirmed at once, after a lost reply of the wallet, or when a reorganization dropped the settlement. Each count on the page was that of the ledger's settlements, and included the command line's.
More than 40 repeats and a stale backend were not tried.

Replaced: the stand-in ledger of "an advance is called taken only once it is final…", in `apps/web/test/stale.test.ts`, now also answers a read that names its block by a tag. Its assertions are the same.

**Commits.** 328b228.
