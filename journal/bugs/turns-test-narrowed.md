# turns-test-narrowed: a firm gained turns by mixing narrow and wide reads, and the test of that was narrowed

**State:** fixed

**Found by.** [A review of the second release](../checking-standbys-and-money.md).

**How it showed.** f37d968e gave each kind its own stream, and rewrote the test to speak of wide reads only.

**Cause.** A flow paid more for its turn only while its tenant's other flows waited in the same queue, and they no longer did.

**Fix.** It now pays for those in the other covered backlog too. The old test is back with its bound, and gives the same credit in two parts.

**Test.** `a_firm_gains_no_turns_by_asking_for_narrow_and_wide_values_at_once`.
