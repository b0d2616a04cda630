# repeated-reverse-takes-another-period: a repeated `reverse` took back the next period's pay

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `reverse WORKER`, with no period, was run again after another period had been held.

**Cause.** Without an option it means the latest period, which changes.

**Fix.** If the worker has a reversal for any other period, in this tax year or the last, the period must be named.

**Cost.** Such a reversal needs the option.

**Test.** `a_repeat_with_other_words_is_never_taken_for_done`, in `apps/cli/tests/e2e/clerks/slips.rs`.
