# balance-loses-collected-pay: collected pay was in neither line

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** A `collect` during `token balance` made $2,731.80 read as $100.00.

**Cause.** The token was read before the collection, and the firm after it.

**Fix.** Both are read again if the firm's mark of what was collected has changed meanwhile.

**Cost.** Two more calls of the ledger.

**Test.** `a_figure_of_several_reads_is_true_of_one_moment`, in `apps/cli/tests/e2e/clerks/figures.rs`.
