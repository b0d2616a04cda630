# new-signer-draws-a-reference-twice: a wallet's next signer drew a used reference again

**State:** fixed

**Found by.** Two independent tests of the command line.

**How it showed.** `advance 400 --reference rent` drew once for each signer.

**Cause.** That of [random-signatures-draw-twice](random-signatures-draw-twice.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `a_wallet_opens_two_old_payslips_at_once_and_its_next_signer_draws_no_reference_again`, in `apps/cli/tests/e2e/clerks/recovered.rs`.
