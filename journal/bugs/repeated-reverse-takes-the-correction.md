# repeated-reverse-takes-the-correction: a repeated `reverse` took back the correction

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `reverse --run 1`, run again after the corrected pay, left the worker with nothing.

**Cause.** The command reversed whatever stood for the period.

**Fix.** The same words always mean the same payment: the worker's first in that run or period. A later one takes `--payment 2`. `--yes` would not do, since a script that always gives it would have the bug again.

**Cost.** A second reversal for one worker and period needs the option.

**Test.** `a_repeat_with_other_words_is_never_taken_for_done`, in `apps/cli/tests/e2e/clerks/slips.rs`.
