# worker-passed-over: A worker without an address is skipped as a total

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A worker with no address is skipped as a total if the team is Total Rewards, or has only numbers, and the amount equals the sum above.

**Cause.** The word "total" counted in any cell, and a row of mere numbers could have a staff number.

**Fix.** A total may have nothing that tells one worker from another. One that could still be a worker is a Check. A last row with nothing but the right sum stays a total, since no reader could tell. See [accounting for every cell](../every-cell.md).

**Test.** `a_worker_without_an_address_is_never_a_total` in `payroll-rules/tests/clerks/tables.rs`.
