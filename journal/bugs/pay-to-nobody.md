# pay-to-nobody: An address without a key can be hired and paid

**State:** fixed

**Found by.** A trial of `b170554` as a payroll clerk would use it.

**How it showed.** The zero address and the firm's own contract were hired and paid.

**Cause.** Any 20 bytes with a right checksum passed.

**Fix.** Hiring and paying refuse the usual burn addresses, and any account with code but one that delegates by EIP-7702. A mistyped address in lower case still cannot be told from a real one. See [reviewing a run](../reviewing-a-run.md).

**Test.** `an_address_without_a_key_is_neither_hired_nor_paid_nor_missed` in `payroll-rules/tests/reviews.rs`, and `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` in `e2e/review.rs`.

## Found again

An independent test of `4cd33282` hired and paid an address in small letters with one wrong character, and nothing said that it could not be checked.

The review of a hire now names each new address that has no checksum. That is a Check if most of the file's addresses have one, since it was then probably typed, and otherwise a Note.
No program can tell such an address from a right one: any 20 bytes may be somebody's, and a new worker's have no history on the ledger. A Check for all of them would stop every sound export from a system that stores small letters.

**Test.** `a_new_address_without_a_checksum_is_named` in `payroll-rules/tests/clerks/people.rs`.

## The rest

A Note is no fix: the money was still lost by default. Now [the key that was meant can claim it](../mistyped-addresses.md), also where it was paid before this fix. That covers hires, spares, payees, withdrawals from a treasury, sends and deposits. A withdrawal of the ERC-20 cannot be claimed, so its address must have a checksum or have been used.

Such an address is still hired and paid with only a Note. The script that showed this bug took that for the loss, so it went with the bug.

**Cost.** A script that withdraws the ERC-20 to an unused address in small letters is refused.

**Test.** `one_wrong_character_in_an_address_loses_no_money` in `e2e/clerks/typos.rs`, `Typos.t.sol`, and `web/test/typos.test.ts`.
