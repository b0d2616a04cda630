# call-ignores-overrides: `eth_call` ignored a state override
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** It gave 0 where the override said 42.

**Cause.** Later parameters were not read.

**Fix.** A call or an estimate with any override is refused.

**Test.** `what_the_node_would_not_carry_out_is_refused`.
