# currency-in-other-words: Another currency is paid as dollars under a longer header

**State:** fixed

**Found by.** An independent test of the file reader of `5ab93d02`.

**How it showed.** Bonuses beside COP under "Local Currency", or "EUR - Euro" under "Paid in", are paid as dollars without a question.

**Cause.** In sheet/unused.rs, Role::of: only a few whole headers announce a currency.

**Fix.** Under any header with the word, anything but dollars is a Check. It is no refusal, since the column may be for information. A code followed by its name counts as the code does.

**Test.** `a_line_that_is_marked_or_in_another_currency_needs_a_yes` in `payroll-rules/tests/clerks/wordings.rs`.
