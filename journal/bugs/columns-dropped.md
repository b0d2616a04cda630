# columns-dropped: Columns that hold money are ignored without a word

**State:** fixed

**Found by.** A trial of `b170554` as a payroll clerk would use it.

**How it showed.** A line with 160 hours at $25 paid $0, and `pay` said "Paid". A `salary` of 2,000 paid 4,000. A hire file's `credit limit` was lost.

**Cause.** The reader skipped every column that it did not know, so that files could carry names.

**Fix.** The review lists every unused column. One that holds numbers needs a yes. A `salary` that differs from the real one is refused, and so is a payment of $0 beside unused numbers. See [reviewing a run](../reviewing-a-run.md).

**Test.** `numbers_in_an_unused_column_are_never_dropped_in_silence` in `payroll-rules/tests/reviews.rs`, and `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` in `e2e/review.rs`.
