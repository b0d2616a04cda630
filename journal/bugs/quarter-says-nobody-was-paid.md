# quarter-says-nobody-was-paid: `totals --period 2027-Q1` said that nobody was paid

**State:** fixed

**Found by.** A model that ran 21 firms as a payroll bureau would.

**Cause.** A period names one payday, and any other days were taken for an empty run.

**Fix.** Days that overlap paydays are refused, and those are listed. Adding them up needs pay dates, which runs lack.

**Test.** `each_payment_counts_in_one_run_and_a_quarter_is_not_called_empty`.
