# employer-reads-advance: the employer could read any advance from a run's totals

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** Ann drew $1,234.56. After a pay at a salary of $32, which repays one percent of the debt, `payroll totals` printed 12.3456 as repaid. An auditor saw the same.

**Cause.** The run's total took the net after repayment, and the employer knows every other term of it.

**Fix.** The total takes the net before repayment. An advance is a part of that pay, handed out early, so the books still add up. A run's totals and the treasury are now the very same handles whatever was advanced. A dismissal still shows the debt, which is then a loss to the firm.

**Cost.** No gas, and still 27 operations. Totals have no line `repaid` any more, in JSON or in the page's export. Promise Y10 is the same identity with each payslip's repayment added back.

**Test.** `test_aRunsBooksAreTheSameWhateverWasAdvanced`, and `terms::an_employer_cannot_read_an_advance…`, which is the first case: it passes, and now also holds the exact net. These held the old total, and hold the new one as exactly: `testFuzz_anAuditorSeesLimbs…`, `lines_add_up_to_the_net…`, `TestFirm::pay_and_check`, two steps of the pages' story, the benchmark's books and the model in `payroll-under-faults`.

**Attack.** An independent review read every grant to the employer, an auditor and a tax authority, and the new claims. No total, copy or check depends on a debt, and neither does the treasury before a dismissal. A dismissal shows more than the threat model said, which it ran: see [dismissal-shows-advances](dismissal-shows-advances.md). The replaced tests are as strict, and the model's totals are exact. It did not check the benchmark's books.

**Commits.** c49d2f3, 4da79d8.
