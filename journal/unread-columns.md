# A column is read, or a clerk has said to ignore it

## The problem

The reader guessed what the cells that it did not use meant. Thirteen files did that, with 1,870 lines, 44 constants and a vocabulary of 812 words, and each bug had added a rule. It still failed. `Donated` in a note stopped a file and `On sabbatical` did not. A model playing a payroll bureau then found a raise dated April paid in March, and pay dated January booked in the old year, each after only a Note. The old design is in `45467612`.

## The options

| Option | Misses | Needless stops |
|---|---|---|
| Guess from words and shapes | 18 of 320 model-labelled files, which the rules were written with in sight | 7 of 503, on every payday |
| Also doubt each note of which no word is known | 17 of 320, on an earlier state of the rules | 50 of 503 |
| Every unread column is a Check | None for a person. But scripts give `--yes`, and so miss all. | Every payday |
| **Every unread column is Wrong, until it is ignored by name** | None, until a clerk ignores the column | Once for each header and kind of file |

The last two rows follow from the rule, and were not measured on those files.

## What was chosen

- **A list may only let a column pass.** A header counts if it is exactly a known one, and only for cells that fit it: `50` under `Phone` or `On hold` under `Pay Date` make the column unread. A word that a list lacks costs a question, where it used to cost money.
- **Dates that we can check are read.** Had `Pay Date` merely been unread, a clerk would ignore it in June and the firm would still remember that in January. So it is held against the tax year each time. `Effective Date` cannot be checked, since the rules have no clock and terms have no date. Once ignored, it is only quoted.
- **The stop is a finding of the review, not an error of the reader.** Ignoring changes no row, so a second approver's file gives the same job without knowing of it.
- **The memory is on the ledger** (`Memos.sol`), under a MAC of the header with the firm's secret. A local file would not reach a second clerk or the page. The firm's sealed profile holds 352 bytes, and changing it needs the approver and voids open proposals. After a change of keys, memos are looked up under every earlier secret.
- **It is kept for each kind of file.** `Hours` is idle in a list of raises, and not in a list of bonuses. A column without a header is never remembered.
- **Mappings are not remembered.** A remembered `amount` → `bonus` would decide what the next export's `amount` means, in silence and for every clerk, and an employer could change how the approver's copy is read.

## Text outside the table

Comments, text boxes, other sheets and closing remarks have no header to remember and may be about one worker, so they are a Check of their own kind. Closing lines that begin like `Printed` or `Prepared by` count as titles.

Titles are the one place where words are still looked for. Most exports have one, with the month in it, so neither asking each time nor remembering would do. They keep the checks for amounts, periods, currencies, scales, drafts and times. Without the vocabulary, a firm's name is no longer told from those, so `Two Cents Media` needs a yes.
The first version, `20b2bd8c`, also cut the words for times and units. `Rates per hour` and `Forint` then passed, which `45467612` had stopped, so they are back.

## What went wrong

Names were also looked for under unknown headers and in e-mail addresses. That went too, since such a column now stops the file and can be mapped. The test that shifts cells then found a bonus that slid under `Name` and was paid as zero, so a bare number there makes the column unread.

253 variants of a hire, a terms, a bonus and an itemised file, as people and spreadsheets save them, gave no silent misread. Two ordinary forms are refused: an extra column, by this design, and an exponent.
