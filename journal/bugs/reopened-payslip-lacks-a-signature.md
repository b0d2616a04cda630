# reopened-payslip-lacks-a-signature: the second of two old payslips was refused

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** It exited 4, for lack of the worker's own signature.

**Cause.** `payslip` reads one block. So it signed with that block's nonce, and found it unchanged after the refusal.

**Fix.** Any failed send ends the reading of one block.

**Cost.** None.

**Test.** `a_wallet_opens_two_old_payslips_at_once_and_its_next_signer_draws_no_reference_again`, in `apps/cli/tests/e2e/clerks/recovered.rs`.
