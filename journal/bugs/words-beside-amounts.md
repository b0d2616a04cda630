# words-beside-amounts: files said in words that they meant something else, and raised no question

**State:** fixed

**Found by.** An independent test of the first fixes to files.

**How it showed.** No question came for `Weekly` or `p.a.` in a file of hires, a sheet called `December 2026`, a title `December bonuses`, a note `plus 250 for overtime`, or 500 under `Month`. A needless one came for `The Daily Planet`, `Seven Cents LLC`, the initials `SAR` and the role `Dev 2`.

**Cause.** A cell was doubted only if it had a word from an English list, wherever that word stood. A sheet's name was not read.

**Fix.** [Shape and comparison come first](../every-cell.md#words), and a sheet's name counts as a title.

**Cost.** A weekly firm's hires need a yes until its first pay, if their file says `Weekly`.

**Test.** `payroll-rules/tests/clerks/units.rs`.
