# unknown-word-hides-a-title: one unknown word silenced a title

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** `YTD Bonuses` and `Weekly Factory Wages` raised no Check.

**Cause.** Such a title was taken for a name.

**Fix.** See [words-go-unread](words-go-unread.md), with its cost.

**Test.** `statements.rs` and `asides.rs` in `payroll-rules/tests/clerks`.
