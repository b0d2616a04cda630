# header-silences-its-column: one word of a header hid its cells

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** A `No` under `Pay this month?` was paid.

**Cause.** The header was taken for a date's.

**Fix.** See [words-go-unread](words-go-unread.md), with its cost.

**Test.** `statements.rs` and `asides.rs` in `payroll-rules/tests/clerks`.
