# testimony-can-be-replayed: anyone who had seen key nodes' calls could send them again
**State:** fixed

**Found by.** An independent test of the fix of [ledger-clock-jump](ledger-clock-jump.md), by reading.

**How it showed.** It was not run. Old times of a threshold of key nodes would have held the ledger's timestamps still, so that requests did not expire.

**Cause.** Nothing in a testimony was fresh.

**Fix.** Each has a random challenge from the ledger's last answer to that key node, and counts once.

**Cost.** One more call after either has started.

**Test.** `a_testimony_counts_once_and_only_for_the_start_that_asked_for_it`.
