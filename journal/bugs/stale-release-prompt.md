# stale-release-prompt: an open question released a run that it had not named

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** Another clerk added a $50,000 run while the question was open, and OK paid both.

**Cause.** The release named nothing.

**Fix.** The question lists each run and withdrawal, and the release fails if they have changed. See [what-a-release-pays](../what-a-release-pays.md).

**Cost.** None.

**Test.** `a question that was left open releases nothing that it did not name`, in `apps/web/test/money-on-its-way.test.ts`.
