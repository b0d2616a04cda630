# terms-refuses-leavers: `terms` refused the firm's own list of staff once somebody had left

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** The output of `payroll staff`, given to `payroll terms`, exited 3 with "does not work for this firm".

**Cause.** The list has former staff, with no salary. Each line counted as a change.

**Fix.** The command and the page skip former staff to whom the file gives no salary and no limit, and the review names those lines. One with an amount is refused as before, and so is a file of nothing but leavers.

**Cost.** A leaver's new name is skipped, where it was refused.

**Test.** `each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees` now dismisses a worker before it gives the list back, and failed there.
