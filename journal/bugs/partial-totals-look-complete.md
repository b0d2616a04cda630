# partial-totals-look-complete: a part of a run looked like all of it

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `totals` gave $896,000 of $2,100,000, with nobody unpaid and nothing out of date.

**Cause.** The books were read before the wait for the key nodes, and the unpaid staff after it.

**Fix.** The runs are read again last. If any has changed, the result is marked out of date and counts who was paid since. Opening them again instead would never end while a large run lands.

**Cost.** The runs are read twice.

**Test.** `a_figure_of_several_reads_is_true_of_one_moment`, in `apps/cli/tests/e2e/clerks/figures.rs`.
