# moved-firm-handed-over: after a move and a handover nobody got statements
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** `statements` exited 4 for both keys, even for a year in which the old firm paid nothing, and so did `revoke`.

**Cause.** Both always asked for the key that ran the old firm.

**Fix.** That key is needed only where the old firm holds something. A handover now grants the new key copies of each worker's earlier years, from which its statements are made. Without them, the rows of those workers are empty on the command line, the page says what is lacking, and both name the command that grants them.

**Cost.** A handover takes a transaction for each eight workers and year. The old contract obeys one key for good: only that key grants or revokes there, and a command that needs it says so and exits 4.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver`, in `e2e/clerks/moved.rs`.
