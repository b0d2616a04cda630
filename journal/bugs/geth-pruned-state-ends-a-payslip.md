# geth-pruned-state-ends-a-payslip: A late payslip fails on geth

**State:** fixed

**Found by.** An independent test of other ledgers, on `4cd33282`, with a proxy that answers as they do.

**How it showed.** On geth, a payslip whose decryption is delayed for 128 blocks fails just as its values arrive, because the client goes on reading the state it began with.

**Cause.** A reader left the block that it began at only if the ledger said in known words that it was missing.

**Fix.** It leaves that block after any refusal that may mean so, as in [besu-backend-behind](besu-backend-behind.md).

**Test.** `a_reader_leaves_a_block_whose_state_is_gone_whatever_the_ledger_calls_that` in `e2e/clerks/pruned.rs`.
