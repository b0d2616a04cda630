# up-hangs: `veilpay up` waited in silence on a ledger that refused all receipts
**State:** fixed

**Found by.** An independent review, on ethrex with its in-memory store.

**Cause.** A sender learns an outcome only from its block's receipts, and asks for them until they come. It logged each failure as a warning, which commands do not show. `up` gave up only after minutes, and blamed finality.

**Fix.** When a block's receipts have been refused for 15 s, every command that sends logs the ledger's own words as an error, and `up` ends with them. An endpoint that cannot be reached is still waited for.

**Test.** `up_says_why_it_cannot_start_on_a_ledger_that_refuses_all_receipts`.
