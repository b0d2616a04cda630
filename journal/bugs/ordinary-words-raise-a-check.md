# ordinary-words-raise-a-check: ordinary titles raised a Check

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** `Payroll and Withholding Report` exited 3.

**Cause.** Endings made a stop of `Withholding`.

**Fix.** See [words-go-unread](words-go-unread.md), with its cost.

**Test.** `statements.rs` and `asides.rs` in `payroll-rules/tests/clerks`.
