# advance-of-zero-blocks-the-token: a draw of $0 under a limit of $0 kept `use-token` refused

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** "Drew $0.00", and then "1 of the staff owe an advance".

**Cause.** The contract cannot see that a limit or a draw is zero, and no client sent `endCredit`.

**Fix.** In a firm without a token, a step that changes a limit to zero ends that credit. Any other debtor, also of zero, is [stopped by `use-token` itself](debtor-blocks-the-firm.md).

**Cost.** Such a firm shows whose limit it changes to zero, as it shows who has none.

**Test.** `e2e/clerks/debtors.rs`.
