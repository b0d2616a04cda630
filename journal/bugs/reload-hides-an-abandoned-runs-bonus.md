# reload-hides-an-abandoned-runs-bonus: after a reload, the page never named the rejected bonus of an abandoned run
**State:** fixed

**Found by.** An independent tester of the fix of [earlier-error-hides-rejected-bonuses](earlier-error-hides-rejected-bonuses.md), which did not cause it.

**How it showed.** An employer pressed "Abandon", reloaded before that was final, and paid the next period. The bonus that had counted as zero was never named. That breaks Y24.

**Cause.** Only the press of the button, or a rest of the same period, judged an abandoned run.

**Fix.** While the latest run is abandoned, the card's notice of that names its rejected amounts. Naming them after the next pay was rejected, since an employer who had just made up for one would be told to do so again.

**Cost.** The page verifies that run's inputs whenever it shows the notice. An employer who chooses the next file before that has ended does not see the result.

**Test.** "that bonus is named again on a page that is opened later", in `apps/web/test/periods.test.ts`, which failed without the fix.

**Attack.** An independent tester reran the reload in a real browser, and the page named the bonus. It also did when the command line abandoned the run, after a cancelled review and after a failed one. Without a reload it named the bonus once, and a run with no rejection got no warning.
If the ledger cannot be reached during the check, the notice says "HTTP request failed" and does not try again by itself. A reload then names the bonus.

**Commits.** c6322b9.
