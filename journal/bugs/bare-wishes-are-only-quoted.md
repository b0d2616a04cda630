# bare-wishes-are-only-quoted: a note such as "Give to charity" raises no Check

**State:** fixed

**Found by.** Three sets of small files, model-labelled as ordinary or not, for [words-go-unread](words-go-unread.md).

**How it showed.** 25 of 320 files that should stop were only quoted, and 7 of 503 ordinary ones raised a Check.

**Cause.** `Let go`, `Strike` and `Under investigation` have the shape of reasons such as `Snow removal`, and reasons are an open set.

**A first fix.** Those with a shape of their own stopped: a column of signs, a month under an unknown header, a footnote, a last day, and a sentence of which no word is known. That leaves 18 of 320, and the same 7. The rules were written with these files in sight, so new files will do worse.

| Also doubt a note of which no word is known | Missed, of 320 | Needless, of 503 |
|---|---|---|
| Never | 24 | 7 |
| Always | 17 | 50 |
| Unless it is all names | 20 | 20 |
| **If it has several words and no name** | 22 | 7 |

The table is from before the rules for signs, footnotes and last days. Each further catch costs several needless questions, which teach clerks to give `--yes`. What is left needs the meaning of the words, so it is quoted in the review.

**Fix.** [Any column that is not read stops the file](../unread-columns.md), until a clerk says to ignore it.

**Test.** `a_column_that_is_not_read_stops_the_file_whatever_it_says_and_is_quoted_once_ignored` in `payroll-rules/tests/clerks/columns.rs`.
