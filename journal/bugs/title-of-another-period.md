# title-of-another-period: A title of another period raises no question

**State:** fixed

**Found by.** An independent test of the file reader of `5ab93d02`.

**How it showed.** A file titled "Approved bonuses December 2026", or with December's days beside a pay date in January, is paid for January without a question.

**Cause.** In review/days.rs, of_titles: "approved" excuses a whole title, and all dates of a row become one span.

**Fix.** A payday beside a period is left out of its span. A word such as `Approved` does not excuse a title if it describes the pay. A month without a year, and the name of a tab, are still not checked.

**Test.** `a_titles_period_counts_whatever_stands_beside_it` in `payroll-rules/tests/clerks/wordings.rs`.
