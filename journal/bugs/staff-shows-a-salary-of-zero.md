# staff-shows-a-salary-of-zero: a worker was listed as employed at no salary

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** A dismissal landed while `payroll staff` ran.

**Cause.** The status and the terms came from different blocks.

**Fix.** Both are read again if the terms' version has changed meanwhile. After five tries the command exits 5.

**Cost.** It gives no list while a large hire is landing.

**Test.** `a_figure_of_several_reads_is_true_of_one_moment`, in `apps/cli/tests/e2e/clerks/figures.rs`.
