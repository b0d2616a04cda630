# line-marked-not-to-pay: A line that is marked not to be paid is paid

**State:** fixed

**Found by.** An independent test of the file reader of `5ab93d02`.

**How it showed.** A line with N under "Approved (Y/N)", Y under "Hold", or the status Paid is paid without a question.

**Cause.** In sheet/unused.rs: only a few whole headers and whole cells count as an approval or a hold.

**Fix.** A header is judged by its words, as a question that lets a line go or stops it (`sheet/answers.rs`), and `Do not pay` counts within a sentence. A status of `Paid` or `Pending` now needs a yes, even where it is harmless. Other words than the listed English ones still pass: asking about every column of words would put a question on nearly every file.

**Test.** `a_line_that_is_marked_or_in_another_currency_needs_a_yes` in `payroll-rules/tests/clerks/wordings.rs`.
