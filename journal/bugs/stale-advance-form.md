# stale-advance-form: An advance is offered on a headroom that has changed

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** After a pay had repaid the debt, the form stayed, and refused only after the confirmation.

**Cause.** It was shown once any headroom had been seen.

**Fix.** It goes with the figure. It stays after a failure, since pressing again is how a worker learns what became of that.

**Test.** `apps/web/test/office-words.test.ts`.
