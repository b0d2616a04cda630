# kept-list-hash: 2^88 hashes would have bought every existing value

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** A kept list stored 176 bits of its hash, where a handle has 200. Two lists with one hash let a contract keep its own results and recall anybody's handles. The width was measured; the attack was not run.

**Cause.** The hash shared one slot with the list's debt.

**Fix.** The hash has a slot of its own, with all 256 bits. The second slot is filled even without a debt. Using it only for best-effort lists would be cheaper, but a gas estimate must hold whichever tier the transaction lands in.

**Cost.** Gas for each payment, from `Gas.t.sol`:

| | First | Later | First of a later year |
|---|---|---|---|
| In a batch of 25, before | 403,219 | 246,749 | 426,654 |
| After | 426,254 | 249,851 | 451,655 |
| Alone, beginning a run, before | 793,050 | 600,007 | 781,740 |
| After | 837,458 | 624,481 | 828,114 |

The client's limit for a payment rose from 600,000 gas to 625,000, and then [to 695,000](dearest-batch.md). The executor's code changes, so a network must be deployed anew.

**Test.** `test_aKeptListIsNoEasierToForgeThanAHandle`, which is the first case, now in `KeptLists.t.sol`: it passes. The budgets in `Gas.t.sol` rose by what was measured: a first payment from 420,000 to 443,000, a later one from 250,000 to 253,000, and January's excess from 25,000 to 27,500.

**Attack.** An independent review read the fix, and it held: `recall` compares all 256 bits, and no list hashes to the zero of an empty slot. The budgets rose by no more than the measured cost. The client's new limit was too low for the dearest batch, which it ran: see [dearest-batch](dearest-batch.md).
A second independent review ran two attacks, and it held. No collision can be computed, so `test_aListWhoseHashDiffersInAnyOneBitIsNotRecalled` writes each of the 256 nearest misses into the slot and tries to recall another's handle. It fails if only 176 bits are compared. `test_noEncodingOfTheCallLendsAHandleThatWasNotHashed` puts that handle after a kept list in raw calls, some with lengths that overflow.

**Commits.** c49d2f3.
