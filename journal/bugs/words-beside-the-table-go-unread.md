# words-beside-the-table-go-unread: words beside a table raised no Check

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** `Currency: EUR` in the header's row passed.

**Cause.** Those places were not judged like a title.

**Fix.** See [words-go-unread](words-go-unread.md), with its cost.

**Test.** `statements.rs` and `asides.rs` in `payroll-rules/tests/clerks`.
