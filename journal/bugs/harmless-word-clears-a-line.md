# harmless-word-clears-a-line: a status with one harmless word passed

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** `Former employee` was paid.

**Cause.** One known word cleared the cell.

**Fix.** See [words-go-unread](words-go-unread.md), with its cost.

**Test.** `statements.rs` and `asides.rs` in `payroll-rules/tests/clerks`.
