# new-hire-shown-unpaid: somebody hired after a run was called unpaid

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** February's totals said of a March starter "No pay for these days yet. If a run was interrupted, choose its file again."

**Cause.** The firm did not know when it had hired anybody.

**Fix.** A hire records how many runs came before it. Totals list those who came after the period's latest run apart, as `workers_hired_since`. Hires that 0.2.0 made have no such record, and count as unpaid.

**Cost.** 22,000 gas for each hire after a firm's first run.

**Test.** `apps/web/test/office-words.test.ts`.
