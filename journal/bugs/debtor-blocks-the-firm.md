# debtor-blocks-the-firm: a worker who always drew first kept a firm from its token

**State:** fixed

**Found by.** A review of the design of paying in a token.

**How it showed.** `use-token` was refused after every pay. Lowering a limit under a debt set more aside, not less.

**Cause.** Nothing stopped credit between a release and the adoption. The second cause is that of [repeated-limit-locks-money](repeated-limit-locks-money.md).

**Fix.** With a debtor, `use-token` ends all credit and says so, as a move does. The adoption gives it back. Adopting over open debts was rejected: their repayments would either belong to nobody, or go to the treasury and show the advances.

**Cost.** Nobody can draw from then until the firm has its token, or sets that worker's limit again.

**Test.** `e2e/clerks/debtors.rs`.
