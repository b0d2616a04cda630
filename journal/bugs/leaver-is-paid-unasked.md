# leaver-is-paid-unasked: a past `Termination date` raised no Check

**State:** fixed

**Found by.** An independent test of the fixes to files.

**How it showed.** A pay file gave a worker who was still on the books a `Termination date`, a `Last day` or a lone `End date` before the period. The whole salary was paid. A hire file with such a date hired the leaver.

**Cause.** Only the dates of the pay were held against the period.

**Fix.** A last day before the period is a Check, and so is one within it if a salary is paid. A header need not be known: a date of the past year that only some lines have is doubted too, unless its header says what else it is. In a hire file, any date of leaving is a Check.
An independent test of that found three more, which now stop too: an `End date` within the period that other lines lack, a column in which the others have `-`, and a salary for somebody who starts after the period.

**Cost.** A partly filled column such as `Background check` can need a yes. Under an unknown header only the first eight different cells are looked at.

**Test.** `a_leavers_last_day_needs_a_yes` and `a_whole_salary_for_somebody_who_has_gone_or_not_yet_come_needs_a_yes` in `payroll-rules/tests/clerks/wordings.rs`.
