# corrected-typo-is-paid-twice: correcting a mistyped address paid its worker twice

**State:** fixed

**Found by.** An independent test of the fix of [pay-to-nobody](pay-to-nobody.md), which caused it.

**How it showed.** An employer dismissed a mistyped address, hired the right one and paid the period again, with no question. The worker then claimed the first payment too.

**Cause.** Only the worker was told that the first payment was no longer lost.

**Fix.** Hiring an address within two digits of one that was ever hired is a Check, which says so. It is no refusal, since the first may have had no pay.

**Test.** `hiring_the_correction_of_a_mistyped_address_needs_a_yes` in `payroll-rules/tests/clerks/people.rs`.
