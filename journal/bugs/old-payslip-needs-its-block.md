# old-payslip-needs-its-block: an old net pay did not open once its block's receipts were pruned

**State:** fixed

**Found by.** An independent test of the read path.

**How it showed.** After key nodes restarted on endpoints without old receipts, 13 amounts of a payslip opened, and the net pay timed out at every try.

**Cause.** A key node reads a payslip's block only to find its mark, and tried that for ever.

**Fix.** After a failed read it asks the ledger for the grant, and then for the block once more. If that fails too, the ledger is up and lacks the block, so the read is served as a covered one. An outage of the ledger thus demotes no payslip.

**Test.** `a_payslip_whose_block_is_pruned_opens_as_an_old_value_but_one_failed_read_does_not_demote_it`.
