# upper-header-over-several-columns: A heading over several columns counts only for the first

**State:** fixed

**Found by.** An independent test of the file reader of `5ab93d02`.

**How it showed.** With "Prior year" merged over Rating and Bonus, that bonus is paid without a question.

**Cause.** In sheet/remarks.rs, judge_upper_header: it looks only at the cell right above the amount.

**Fix.** The nearest heading to the left counts, unless it stands at the margin, as a title does. `Last year` counts as `Prior` does.

**Test.** `a_heading_counts_for_all_columns_under_it` in `payroll-rules/tests/clerks/wordings.rs`.
