# Reading files as people have them

**Problem.** An independent review saved a hire file and a pay file in about 60 ordinary ways, and 23 were refused: other separators, title rows, totals, UTF-16, `.xlsx`, spreadsheets' ways of writing amounts, and headers such as `Wallet Address`. Most were told that the header lacks a column which it has.

The rule is that a file gives what its author sees in it, or a message that names the cause. A misread file pays wrong money, so every doubt is a refusal.

## Text

| Option | Result |
|---|---|
| The `csv` crate | On our vectors it read a file of three workers with one open quotation mark as one worker, without an error. It dropped a worker between two ditto marks, read `"1"00` as 100, and refused a quoted cell after a space, which we have always taken. The first is [open-quote](bugs/open-quote.md) again. |
| **Our strict splitter, with the separator as a parameter** | 60 lines. A cell may now have several lines, unless `0x` is in it: two workers' lines can merge only around one of their addresses. |

`encoding_rs` decodes, in one call. The separator and the header are found together: the row that names most fields wins, and among equals the one that a worker follows. A `sep=` line is then just a title.

## Workbooks

`calamine` reads them, cell by cell, since one stray cell in a far corner would make its usual range billions of cells large. The first design took each cell's value, and would have misread three things in silence:

- A bonus of 10% is stored as 0.1. The cell's format is now read too.
- A formula that a library wrote has no value, or a zero. Such a workbook asks to be calculated on opening, and its formulas are refused.
- 1100.1 − 1000 is stored as 100.09999999999991. Values are rounded to seven decimals, and what is then not whole cents is refused, whatever the format hides.

It took the page's module from 467 KB to 1,090 KB, or 504 KB with gzip. Only an employer loads that, with the first file.

## Guesses that we did not make

- `amount`, `base salary` and `annual salary` are no synonyms. The user maps them.
- No sheet is chosen among several that list workers: last month's may be the first.
- A second line for a worker is added only on request, since a line that was pasted twice looks the same.
- Decimal commas count only where commas do not part the cells, and only if an amount in the file shows them.
- A totals row is not just skipped. It must equal the sum, which also catches a file that has lost a line.

## Result

Of 134 generated variants of two small files, 105 gave the same rows, 28 were refused, and one had a bonus emptied on purpose. None was misread. Two refusals were of exponents, which stay refused, since a spreadsheet drops digits when it writes `1.23E+05`. The others had damaged or ambiguous content, a row of units, or a Markdown fence.

A file of 50,000 workers is read in 0.1 s as CSV and 0.36 s as a workbook (one run, natively, in a debug build on a busy machine). The slowest bad file that we could make, one line of four million cells, is refused in 4.7 s.
