# capitals-hide-a-unit: "Annual Gross" was taken for a name

**State:** fixed

**Found by.** An independent test of the fix of [words-beside-amounts](words-beside-amounts.md), which caused it.

**How it showed.** Salaries under `Annual Gross`, `Hourly Non-Exempt` or `Swiss Francs` were hired with no question.

**Cause.** To spare `Daily Grind Coffee` a question, any two words with capitals counted as a name. So a gap in a list cost money, and not a yes.

**Fix.** A unit is passed over only in what is surely a name, such as one with a legal form. That coffee shop gets a Check again.

**Test.** `payroll-rules/tests/clerks/units.rs`.
