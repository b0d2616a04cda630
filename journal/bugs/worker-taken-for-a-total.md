# worker-taken-for-a-total: a quoted line that said "total" was skipped

**State:** fixed

**Found by.** The random test `no_mix_of_quotes_breaks_and_totals_hides_a_worker`, in `make test`. No release had it.

**How it showed.** A line such as `"Bob,0x…,7,total for the year"`, with quotation marks around all of it, was skipped as a row of totals.

**Cause.** Such a line is one cell. A row counted as a worker's only if a cell began as an address.

**Fix.** A row that has an address anywhere is no total, so this one is refused for its number of cells.

**Test.** `a_worker_whose_whole_line_is_quoted_is_not_taken_for_a_total`. The random test then passed 500,000 cases.
