# unlisted-method-ends-payslips: A proxy's refusal of a method is taken for a missing block

**State:** fixed

**Found by.** An independent test of other ledgers, on `4cd33282`, with a proxy that answers as they do.

**How it showed.** Behind a proxy that refuses unlisted methods with code -32001, as older releases of the OP stack's proxyd do, no payslip opens and the SDK sends no input.

**Cause.** The code -32001 was always read as a missing block, so no fallback was tried.

**Fix.** Any refusal of the optional methods for final hashes and raw receipts leads to their fallbacks. A simulation is skipped if it is refused before and after a read of the same state succeeds, and never because the endpoint is busy.

**Test.** `an_optional_method_is_done_without_however_it_is_refused` in `chain/tests/ledgers/refusals.rs`, and `sdk/test/widths.test.ts`.
