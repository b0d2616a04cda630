# fixes-without-a-test: two fixes had no test

**State:** partly fixed

**Found by.** A review of the fixes.

**How it showed.** Either could have been undone unnoticed.

**Cause.** The first needed an account whose gas ends between two transactions, and the second an upgraded network.

**Fix.** [refused-advance-is-drawn](refused-advance-is-drawn.md) is held on a host that has that mishap, and [withdrawal-to-a-founding-contract](withdrawal-to-a-founding-contract.md) with a network file that names such a contract. Their entries name the tests.

Four later fixes have their tests in `firms/former_keys.rs`, `e2e/clerks/wallets.rs` and `apps/web/test/multisig.test.ts`.

**Still open.** No test shows three changes to the pages' words, such as those for a moved firm's gaps in a statement and in a year to date. Nor does one hold [balance-warns-the-wrong-people](balance-warns-the-wrong-people.md), [refused-up-upgrades-the-ledger](refused-up-upgrades-the-ledger.md), the command line's half of [one-wallet-has-two-purses](one-wallet-has-two-purses.md), or the keeper's half of [slow-safe-never-creates-a-firm](slow-safe-never-creates-a-firm.md).
