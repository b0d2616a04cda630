# refused-release-lifts-holds: a release that paid nothing left the runs unheld

**State:** fixed

**Found by.** A suspicion of an independent test of restores.

**How it showed.** `release` lifted the holds, and its funding was then refused, as for a withdrawal from before a restore or after another clerk's change. The next funding paid the runs.

**Cause.** A release lifted holds for good.

**Fix.** It lapses at any change that makes its funding stale, and after an hour. It is refused at once while a withdrawal from before a restore waits. That replaces the count of releases.

**Cost.** None.

**Test.** `Holds.t.sol` and `Restores.t.sol`.
