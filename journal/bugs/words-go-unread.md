# words-go-unread: "Pay half only" and "Canadian Dollars" raised no question, and "Daily Grind Coffee" raised one

**State:** fixed

**Found by.** An independent test of the fixes to files, and then 823 new small files and 84 workbooks, each also saved by LibreOffice.

**How it showed.** Of the 320 small files that should stop, 282 passed: currencies outside a list of 60, notes, drafts, a `nein` under an unknown header, and swapped names under `Mitarbeiter`. The review did not even show those words.
Workbooks paid despite a comment, a text box, a printed header or a cover sheet, in the format of Canada's `$`, and with an amount in the colour of its fill.

**Cause.** Each case had its own list of phrases, and what matched none was dropped.

**Fix.** [Words are judged by their place and grammar, and the rest is quoted](../every-cell.md#words). A column holds names if its cells are the workers' names.

An independent test then found six gaps in that fix. One unknown word made a name of `YTD Bonuses` or `Weekly Factory Wages`, which had stopped before. A header such as `Pay this month?` was taken for a date's. A reason under `Hold` passed, and so did a status with one harmless word, and words beside the header. Endings made a stop of `Withholding`. All are mended.

**Cost.** Some notes that passed need a yes, such as `No absences`. The review is longer. One more dependency. No reader understands every sentence: on a set that it was not tuned on, 10 of 45 wordings were only quoted.

**Test.** `statements.rs` and `asides.rs` in `payroll-rules/tests/clerks`.
