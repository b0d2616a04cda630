# fixes-without-a-test: two fixes had no test

**State:** partly fixed

**Found by.** A review of the fixes.

**How it showed.** Either could have been undone unnoticed.

**Cause.** The first needed an account whose gas ends between two transactions, and the second an upgraded network.

**Fix.** [refused-advance-is-drawn](refused-advance-is-drawn.md) is held on a host that has that mishap, and [withdrawal-to-a-founding-contract](withdrawal-to-a-founding-contract.md) with a network file that names such a contract. Their entries name the tests.

**Still open.** These later fixes have no test of the case that showed the bug: `recovery-before-the-release-is-not-renewed`, `earlier-deposit-is-taken-again`, `wallet-reader-stays-undeclared` and `hired-wallet-employer-loses-its-tokens`, and three changes to the pages' words.
