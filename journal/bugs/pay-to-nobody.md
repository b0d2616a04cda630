# pay-to-nobody: An address without a key can be hired and paid

**State:** fixed

**Found by.** A trial of `b170554` as a payroll clerk would use it.

**How it showed.** The zero address and the firm's own contract were hired and paid.

**Cause.** Any 20 bytes with a right checksum passed.

**Fix.** Hiring and paying refuse the usual burn addresses, and any account with code but one that delegates by EIP-7702. A mistyped address in lower case still cannot be told from a real one. See [reviewing a run](../reviewing-a-run.md).

**Test.** `an_address_without_a_key_is_neither_hired_nor_paid_nor_missed` in `payroll-rules/tests/reviews.rs`, and `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` in `e2e/review.rs`.
