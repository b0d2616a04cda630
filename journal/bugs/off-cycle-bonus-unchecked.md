# off-cycle-bonus-unchecked: A huge off-cycle bonus gets no Check

**State:** fixed

**Found by.** An independent test of the pages, on `4cd33282`.

**How it showed.** An off-cycle bonus of $50,000 on a salary of $4,500 was paid without a question.

**Cause.** Off-cycle and itemised pay were reviewed with salaries of zero, so a file of one line had nothing to be held against.

**Fix.** Every kind of pay is held against the worker's own salary, so its review now opens those salaries too. The page lists reimbursements with the net. See [accounting for every cell](../every-cell.md).

**Test.** `every_kind_of_pay_is_held_against_the_workers_own_salary` in `payroll-rules/tests/clerks/people.rs`; `hires, terms, dismissals and off-cycle pay are held against the staff` in `web/test/file-reviews.test.ts`.
