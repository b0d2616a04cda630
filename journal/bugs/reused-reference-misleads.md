# reused-reference-misleads: the page listed pay that a used reference would skip

**State:** partly fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** As in [off-cycle-other-period](off-cycle-other-period.md).

**Cause.** The same.

**Fix.** The same check runs before the review. Exports of runs that already share a reference still give every line the dates of the chosen run.

**Cost.** None.

**Test.** `a_repeat_with_other_words_is_never_taken_for_done`, in `apps/cli/tests/e2e/clerks/slips.rs`.
