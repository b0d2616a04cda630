# old-firm-hinders-the-new: a moved firm's payslips, repeats and grants went wrong through its old contract

**State:** fixed

**Found by.** An independent test of moved firms, as three suspicions.

**How it showed.** Every new payslip of a year failed if the ledger had pruned the block of that year's last old one. After `pay --run 3`, the firm could number its next run 3 as well, and repeating the first was then refused. Somebody hired after the move could be granted an old run's totals, which no worker may.

**Cause.** A pruned block was an error, and not a gap. A run's number was resolved before its period. Only the old contract was asked who is an outsider.

**Fix.** The payslip opens, and says that its year to date lacks the earlier pay, unless the worker has sealed that in the new firm. A number with its period finds its run. A grant in the old firm is held against the new firm's staff and officers.

**Cost.** Two runs can still have one number, as in any firm that numbers only some. A command that gives just that number asks for `--period`.

**Test.** `the_old_firm_stops_no_payslip_or_repeat_and_grants_nothing_to_a_later_hire` in `e2e/clerks/moved.rs`.
