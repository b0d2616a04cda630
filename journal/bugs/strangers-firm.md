# strangers-firm: a stranger's firm can pose as a worker's employer

**State:** partly fixed

**Found by.** A reading of the source and the manual.

**How it showed.** Anyone can create a genuine firm, hire anyone and show made-up payslips. With `--json`, `payslip` and `advance` did not even name the employer.

**Cause.** The name went only to the progress lines, which `--json` leaves out.

**Fix.** `payslip`, `advance` and `collect` give `employer`, in both kinds of firm.

**Still open, with no fix possible.** A stranger can still hire anyone into a firm of its own. That firm can take and read nothing of the worker's. A stranger's firm differs from the true one only in its employer's address, which nobody can take without that key. Only the worker knows which address is right, and a consent to being hired would be signed on the same link.

**Cost.** None.

**Test.** `a_poor_endpoint_gives_the_present_figures_or_none_and_holds_no_command_past_its_time_out`, in `apps/cli/tests/e2e/clerks/mishaps.rs`. What stays is `test_expectedToFail_aFirmCannotHire…` in `KnownIssues.t.sol`.
