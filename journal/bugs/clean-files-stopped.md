# clean-files-stopped: Clean files that the release took are stopped

**State:** fixed

**Found by.** An independent test of the file reader of `5ab93d02`.

**How it showed.** Clean files are refused or need a yes: a zero shown as "--", amounts shown as "US $1,250.00", a format with a condition, a "Day" shift, a role "Annual Fund Officer", a row "Fiscal year,,2027" or a title with "v2.10" in it.

**Cause.** In sheet/amount.rs, words.rs and workbook/format.rs: their guards are wider than their reasons.

**Fix.** A zero may show in any way, conditions in number formats are worked out, and `US $` is dollars. The other four are exempt by their words. A firm called `The Daily Planet` in a hire file's title, or the initials `SAR` in a cell, still cost a yes.

**Test.** `dollars_are_read_in_any_usual_format` in `formats.rs`, and `harmless_words_raise_no_question` in `payroll-rules/tests/clerks/wordings.rs`.
