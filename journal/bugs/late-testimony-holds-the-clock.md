# late-testimony-holds-the-clock: testimonies that had waited at a paused ledger set its time back
**State:** fixed

**Found by.** An independent test of the fixes of [old-folder-starts-silently](old-folder-starts-silently.md) and [trial-restore-halts-a-lone-ledger](trial-restore-halts-a-lone-ledger.md).

**How it showed.** The ledger was paused for 75 s, and its key nodes from just after it. Timestamps then stood still.

**Cause.** A challenge never expired, and a testimony was dated by when it was read.

**Fix.** Challenges change every 30 s, which is less than the minute by which clocks may differ.

**Test.** `a_testimony_counts_once_and_only_for_the_start_that_asked_for_it`.
