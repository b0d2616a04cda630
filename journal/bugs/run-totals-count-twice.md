# run-totals-count-twice: two runs of $2,800 in all added up to $5,600

**State:** fixed

**Found by.** A model that ran 21 firms as a payroll bureau would.

**Cause.** `--run` named a period, and `totals` and `register` showed all its runs.

**Fix.** They show only the runs with that number.

**Test.** `each_payment_counts_in_one_run_and_a_quarter_is_not_called_empty`.
