# stale-backend-hides-a-stall: behind a stale backend, a lost transaction was never sent again

**State:** fixed

**Found by.** An independent review of the fix of [stale-backend-refuses](stale-backend-refuses.md).

**How it showed.** By reading, in a review of [stale-backend-refuses](stale-backend-refuses.md), and then on a real ledger. A transaction was lost, the `pending` nonce counted it all the same, and a stale backend answered every other call for the account's nonce.
It had not landed after 90 s. That breaks C7. By reading, a transaction that must outbid another's waited in the same way.

**Cause.** The sender sends everything again once the account's nonce has stood still for 4 blocks, and outbids after 28. It read that nonce at `latest`. Each change between a stale answer and a fresh one looked like progress, and began the count anew.

**Fix.** The nonce is read at the newest block that the client knows, by its hash.

**Cost.** One more header for each repair, which is at most one in each block for each account that has a transaction waiting. Not measured.

**Test.** `a_stale_backend_does_not_make_an_account_that_stands_still_seem_to_move` in `crates/chain/tests/ledgers/recovering.rs`, which is the first case. It failed without the fix, and passes with it.

**Attack.** An independent review read the fix, ran the sender's tests, and found no hole. A head below the known final block is never taken, so a backend that stays behind can make a repair fail,
but cannot begin the count anew for long. Throughput on full blocks was not measured.

**Commits.** ccf65e6.
