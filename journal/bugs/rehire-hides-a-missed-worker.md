# rehire-hides-a-missed-worker: a worker whom a run had missed counted as hired since

**State:** fixed

**Found by.** The seeded stories in `apps/payroll-client/tests/firms/figures`.

**How it showed.** The worker was dismissed and hired again after that run.

**Cause.** Each hire overwrote the count of runs before it.

**Fix.** Only the first hire sets it.

**Cost.** Somebody who has come back counts as unpaid for the periods between.

**Test.** Those stories.
