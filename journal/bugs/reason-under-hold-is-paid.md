# reason-under-hold-is-paid: a line with a reason under `Hold` was paid

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** It raised no Check.

**Cause.** Only a mark counted there.

**Fix.** See [words-go-unread](words-go-unread.md), with its cost.

**Test.** `statements.rs` and `asides.rs` in `payroll-rules/tests/clerks`.
