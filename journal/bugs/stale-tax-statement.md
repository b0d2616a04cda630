# stale-tax-statement: a tax authority read an outdated year, with no date

**State:** fixed

**Found by.** An independent review of b170554.

**How it showed.** After a grant and one more pay, `payroll taxes` gave $4,000 "in 2027" for a year that had reached $8,100.

**Cause.** An outsider is granted a copy, whose limbs hide the parts of a sum. Only the employer can make one, so it cannot follow later pay, and nothing said so.
An auditor's copy of a half-paid run had the same fault: it went on calling workers unpaid who had been paid since.

**Fix.** A tax statement bears the date of its grant, and names the first run of that year that it leaves out. The client walks the worker's payments back to the grant, so it needs no log that is older than the grant's own.
An auditor's totals say how many workers were paid since. Who was paid when is public already.

**Test.** `a_copy_says_when_later_pay_has_outdated_it`, which also pays another worker and another year.
