# patience-outlasts-an-overload: reads slept for minutes after an overload had ended

**State:** fixed

**Found by.** A benchmark run on starved cores, with five bad operators.

**How it showed.** All was computed and recorded, and every node was idle. Yet 700 payslips waited, most of them inside key nodes, until about 300 s after finality. No answer was wrong.

**Cause.** A key node waits three times its median fetch before it asks other operators for a ciphertext, and that had no ceiling. In the overload, replies stood 100 s behind lists.
While each honest operator had a fetch under way, only liars were idle, and the handles that they were given then slept for 300 s.

**Fix.** The wait is at most 2 s.

**Cost.** Where fetches take longer than that, a handle is asked of more operators. Each still has only one fetch at a time.

**Test.** `after_a_spell_of_slow_fetches_one_that_fails_is_tried_elsewhere_within_seconds` fails without the fix.
The scenario was played once more with it, on other starved cores. Every payslip was served before the backlog had drained, the slowest in 60 s. The cause in the first run was read, and not traced.

**Attack.** None yet.
