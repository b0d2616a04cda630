# split-amount: An unquoted 1,250.50 pays a bonus of 1

**State:** fixed

**Found by.** A trial of `b170554` as a payroll clerk would use it.

**How it showed.** Under `address,bonus,note`, the line `0x…,1,250.50` paid $1.

**Cause.** The only guard counted cells, and a line that leaves its last cell out has the right number.

**Fix.** The reader refuses an amount that would join with the next cell into one number, by thousands or by a decimal comma, unless a number is in its place there. `120,000` under `salary,limit` is refused, and `900,500` is not. See [reviewing a run](../reviewing-a-run.md).

**Test.** `an_amount_that_a_comma_cuts_in_two_is_refused_although_the_cells_add_up` in `payroll-rules/tests/sheets.rs`, and `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` in `e2e/review.rs`.

## Found again

An independent test of `4cd33282` showed that "a number is in its place there" let too much through. Under `address,net,garnishment`, `1,250.50` paid $1, and under `address,bonus,department`, `10,500` paid $10.

The other lines are now asked. A pair is Wrong if it would be a wage of under $100 or another amount of under $10, or if the next column has only words elsewhere. It is a Check if the other amounts are written with cents, or are over 32 times as large.
A gross, or an address or a net further right, shows that there was no cut. A lone `100,205` under `bonus,department` still passes: it is also what a sound file looks like.

**Test.** `a_cut_amount_shows_by_what_belongs_in_the_next_column` in `payroll-rules/tests/clerks/tables.rs`; `an_unquoted_comma_is_noticed` in `clerks/spoiled.rs`.
