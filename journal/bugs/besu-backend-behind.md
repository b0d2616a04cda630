# besu-backend-behind: A Besu backend that is one block behind ends a command

**State:** fixed

**Found by.** An independent test of other ledgers, on `4cd33282`, with a proxy that answers as they do.

**How it showed.** Behind a balancer of Besu nodes, one that is a single block behind makes commands fail at once, because Besu's "Block not found" is taken for a verdict.

**Cause.** A missing block was known only by a list of other clients' words.

**Fix.** Both SDKs repeat a read after any refusal but a revert, a code for a bad call, or one for a busy endpoint. A refusal that lasts now costs up to 25 calls before it is reported, so estimates of gas are left out. The Rust client keeps its list only to say for sure that a block is gone.

**Test.** `a_read_is_repeated_whatever_a_backend_calls_a_block_that_it_lacks` in `chain/tests/ledgers/refusals.rs`, and `sdk/test/refusals.test.ts`.
