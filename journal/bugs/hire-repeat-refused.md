# hire-repeat-refused: a hire that met its own repeat exited 4, though it was done

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the command line under faults.

**How it showed.** Of two equal `hire` commands, the later said "already works for this firm".

**Cause.** It did not look at the final state again after the refusal.

**Fix.** After that refusal it waits for the account's transactions, checks the file again with its terms, and hires whoever is left. If the other hire had other terms, the refusal stands. Workers whom it hired before the refusal are counted as done before.

**Cost.** None.

**Test.** `a_hire_that_meets_its_own_repeat…` in `e2e/runs.rs`. The first case, a script that races two commands, no longer shows the bug.

**Attack.** An independent review ran the test. The second look at the file could undo a dismissal under `--rehire`: see [hire-undoes-dismissal](hire-undoes-dismissal.md).

**Commits.** 27e1cab.
