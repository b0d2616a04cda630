# reused-reference-misleads: the page listed pay that a used reference would skip

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** As in [off-cycle-other-period](off-cycle-other-period.md).

**Cause.** The same.

**Fix.** The same check runs before the review. Where runs already share a reference, an exported register gives each line the days of its own run.

**Cost.** None.

**Test.** `a_repeat_with_other_words_is_never_taken_for_done`, in `apps/cli/tests/e2e/clerks/slips.rs`, and `apps/web/test/office-words.test.ts` for the export.
