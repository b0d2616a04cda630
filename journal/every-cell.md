# Accounting for every cell

**Problem.** An independent test of `4cd33282` found 30 faults with files, of which 19 paid or stored something wrong without a question. The reader ignored whatever it had no guard for, a workbook lost its formats before any guard saw it, and each kind of file had its own part of the review.

## The design

Text and workbooks become one table. A cell has what it shows, what it holds, and a flaw, such as being merged over. Then each row is a worker's, a true total or a remark, and each unused column has a role that says which of its cells are harmless. The rest is named.

| A cell that | Is |
|---|---|
| Would be used, and is not plainly what it seems | Refused, since scripts give `--yes` |
| Is not used, and may matter | A Check |
| Is not used, and is a name, a date, a label or mere words | Held against the ledger where that is possible, and otherwise listed in a Note |

Mere words cannot be doubted as such, or every file with departments would need a yes. A word right above the header of an amount is doubted unless it is known to be harmless.

## Words

The first reader found the rest by lists of English words, and each word that a list lacked was [a misread](bugs/words-beside-amounts.md).

| Option | Result |
|---|---|
| Doubt every column and title that is not known to be harmless | `Abteilung: Vertrieb` and `Turnus: wöchentlich` have the same shape. Ordinary exports have dozens of such columns, so clerks would learn to give `--yes`. |
| Longer lists | The next file has the next word. |
| **Shape and comparison first, and lists only for closed sets** | Chosen |

- **Shape** (`prose.rs`). A number among words is doubted in any language. Its lists only spare a question, so a gap in them costs a yes and no money.
- **Comparison** (`peers.rs`). One cell that is understood shows what its column answers, and every other answer is then doubted. A salary's time is compared with the firm's own period, so `Weekly` passes in a weekly firm.
- **Closed sets.** There are twelve months, seven times and some 150 currencies. These have lists, since no shape shows them.

That still [missed most new wordings](bugs/words-go-unread.md). We wrote three sets of small files, model-labelled as ordinary or not, and scored each design on a set that it had not been tuned on.

| Design | Second set: missed of 89, needless of 194 | Third set: of 45, of 60 |
|---|---|---|
| A list of phrases for each case | 77, 4 | 39, 2 |
| Doubt every note that is not known to be harmless | 26, 77 | 3, 16 |
| **Doubt by place and grammar, and quote the rest** | Tuned on it | 10, 1 |

We expected the second design to win, since a gap in its list costs no money. But reasons for a bonus are an open set: it questioned 52 of 68 ordinary notes.

- **One vocabulary** (`vocabulary.txt`) says what a word does: names the money, restricts, denies, or nothing. A run of capitals that ends in an unknown word is a name.
- **A place with few meanings doubts whatever is unknown:** a status, the word after `Amounts in`, a mark that only some lines have.
- **A note** is doubted unless it is a bare phrase: an order, a question, a negation, a restriction or a closing participle is more than a reason.
- **Currencies** come from ISO 4217, through `iso_currency`.
- **The rest is quoted** in the review. So a column that says only `viikko` passes, but in the clerk's sight. We found no design that doubts it and not a department.

## Reading workbooks

| Option | Result |
|---|---|
| `calamine`, as before | It reports no hidden rows or columns, and copies each format for each style before we can bound anything. We would have parsed every part ourselves first, and then let it parse them twice more. |
| **`zip` and `quick-xml`, on which it is built** | One pass, and one place that charges for the work. |

We compared the two on the 102 workbooks in calamine's own tests. That found three faults in ours: a cell with both a value and an inline text got the two joined, so that 5 was 55; an extension's `v` was taken for the cell's; and a line end was doubled. With those mended, the texts differ by their formats, and in the spelling of one error.

## Number formats

| Option | Result |
|---|---|
| `ssfmt` 0.1.2 | It shows 900 under `;;;`, where a spreadsheet shows nothing. That is one of the bugs to be fixed. |
| `ironcalc` | A whole spreadsheet engine, for the page to load. Not tried. |
| **Our own, for digits, literals, currencies, dates and times** | Any other format is named. An amount must be both shown and held, so a mistake in applying a format cannot change it. |

## Bounds

`payroll-rules/examples/bounds.rs` has 27 files, of which the largest takes 854 MB. Words cost far more than numbers, so only 6 MiB of them are read, and more is a Check.

| Code | Machine | Slowest |
|---|---|---|
| `3b09bb44`, which read 8 MiB | Idle, three runs | Five million dates took 16.1 to 16.3 s, and two workbooks of words 8.6 to 10.9 s |
| `a499618f`, which also judges no words in a date | Nearly four times more work than cores, one run | Seven files took over 10 s, and one 17.7 s |

So the bound of 10 s is yet to be confirmed for the second on an idle machine. The page was not measured, and reads a file twice.

Half a million runs of the fuzzer, on text and on a workbook's parts, found no panic. Of 204 generated variants of a file of hires, of bonuses and of itemised pay, none was misread. One showed that a first line `sep=;` had come to be taken for September. An exponent is refused by name.

## Wrong guesses

- We took reading a file twice, once to check it and once to use it, for harmless. That made the costliest workbook take 19 s.
- Leaving hidden rows out looked like "what its author sees". But a filter that was left on would then drop workers from a script's run, with only a warning.
- A Check for a wrong name in a file of dismissals is none, since that command always has `--yes`.

## What stays

An amount column that was sorted alone, in a file with no salaries, reads like a sound one. So does a relative's name at a worker's address, if the relative does not work there. The meaning of a fill colour is not read. A wish in the form of a bare phrase, such as `Let go`, is only quoted.
