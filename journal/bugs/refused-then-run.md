# refused-then-run: a ledger node refused a transaction that it still held, and later ran it
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** A transfer waited behind a gap while an earlier one spent the money. Sent again, it was refused for "insufficient funds". It ran once the account was refilled.

**Cause.** The node looked at the balance before it looked in the pool.

**Fix.** Sending a transaction that the pool holds always succeeds.

**Cost.** None.

**Test.** `refusals::a_lone_node_does_not_refuse_a_transaction_that_it_still_holds`, which is the first case and now passes.

**Attack.** An independent review read every path on which a lone node or a leader refuses a transaction, and found none that refuses one which the pool holds. It ran nothing new.

**Commits.** cd32ae8.
