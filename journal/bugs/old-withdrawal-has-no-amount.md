# old-withdrawal-has-no-amount: a withdrawal that had waited since 0.2.0 was shown without its amount

**State:** fixed

**Found by.** A reading of the first fixes.

**How it showed.** `treasury` named it, and gave no sum.

**Cause.** The old code granted the amount to nobody, and no client called `showWithdrawal`.

**Fix.** `treasury` does, and the page has a button for it.

**Cost.** One transaction.

**Test.** `apps/cli/tests/e2e/frozen/second_release.rs`. No test presses the page's button.
