# oversized-create-accepted: a creation with too much code was accepted and dropped, every time
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** Each send returned its hash.

**Cause.** The pool lacked the limit of EIP-3860.

**Fix.** It is refused when it is sent.

**Test.** `what_the_node_would_not_carry_out_is_refused`.
