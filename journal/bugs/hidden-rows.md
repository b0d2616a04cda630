# hidden-rows: Rows that a filter hides are paid, or dismissed

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A filter shows one approved bonus, but the two hidden ones are paid too, and dismiss-file dismisses all three. No output mentions hidden rows.

**Cause.** The library that read workbooks does not report hidden rows. The manual said that they count.

**Fix.** A hidden worker's row refuses the file, as does a hidden, white or struck amount. We do not leave such rows out, since a filter may have been left on by accident, and we do not merely ask, since `dismiss-file` always has a yes. A script that relied on hidden rows must show them. See [accounting for every cell](../every-cell.md).

**Test.** `nothing_that_is_hidden_or_struck_through_is_acted_on` in `payroll-rules/tests/clerks/formats.rs`.
