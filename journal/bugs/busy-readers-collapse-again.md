# busy-readers-collapse-again: a flood from a few accounts was served at none a second

**State:** fixed

**Found by.** An independent test of the fix of [firm-share-flood](firm-share-flood.md), which caused it.

**How it showed.** Once eight readers' reads waited as long as their time-out, none was served. With 256 readers all was well.

**Cause.** A reader's setback grows with its open requests, so its newer ones have more. Among those that [were passed over](../readers-who-leave.md), that turned newest first back into oldest first.

**Fix.** The setback was taken out. Leaving it out of that order alone had cured the first case.

**Cost.** firm-share-flood is open again.

**Test.** The fleet's `so_are_the_reads_of_a_few_accounts_that_have_thousands_open`.
