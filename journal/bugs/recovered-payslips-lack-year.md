# recovered-payslips-lack-year: a payslip from before a recovery had no year to date

**State:** fixed

**Found by.** A reading of the source and the manual.

**How it showed.** It had none until every later payslip had been opened.

**Cause.** Its sums went to the former key, and the firm keeps the right only to the latest sums. The client worked them out from the later payslips, but gave up if one of those took a transaction.

**Fix.** It opens them, or the year's earlier ones if those are fewer. The sums are no longer optional anywhere. Granting the old sums anew is not possible, since the Executor recalls only the list that was kept last.

**Cost.** Up to half of a year's payslips take a transaction each, once, and one after the other. With weekly pay that is 28 of the 40 calls that the relayer pays for in a day.

**Test.** `a_payslip_of_a_former_key_has_its_year_to_date_in_whatever_order`, in `apps/cli/tests/e2e/clerks/recovered.rs`.
