# negative-headroom-named: a refused advance named a negative amount that could be drawn

**State:** fixed

**Found by.** An independent tester of the promises.

**How it showed.** After a draw of $500 and a new limit of $100: "$1.00 is more than the -$400.00 that can still be drawn".

**Cause.** The message had one form, and a lowered limit makes the headroom negative.

**Fix.** It says that nothing can be drawn, and why. The page already showed zero.

**Cost.** None.

**Test.** `a_refused_advance_names_no_negative_amount_that_can_be_drawn` in `e2e/terms.rs`, which failed before the fix.

**Attack.** An independent tester lowered the limit to what was drawn, to a cent less, and to $400 less, and then spread the debt over several pays. Each refusal was true and named no negative amount. A repeat of the old advance said that $0.00 can be drawn.

**Commits.** 2e44937.
