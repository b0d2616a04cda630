# stale-backend-refuses: behind a stale backend, a deposit that was done exited 4, and a funded account had no gas

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading the sender, and then with real nodes. `payroll fund` was repeated while its first try was in a block that was not final yet, and a stale backend answered for the account's nonce.
The repeat exited 4, "refused", though the deposit was made. That breaks C5 and L19. The sender had four more faults of the kind, each shown on a real ledger:

- It said "insufficient funds" of an account that had the money.
- It reported a stale backend's revert as a refusal, if the call at the newest block failed.
- It lost the reason for a revert, by which `hire` knows its own repeat.
- With no stale backend at all, a reorganization ended its wait for a transaction that it was about to send again. So a batch could land after `pay` had said that it had stopped.

**Cause.** The sender believed what any one backend said of `pending` and `latest`. `wait_for_earlier` kept the lowest pending nonce that it had ever heard, so one stale answer among its polls ended the wait.
[stale-backend-disowns](stale-backend-disowns.md) had mended the clients' reads and not the sender's. The load balancer of the fault tests never sent a call for `pending` to its stale backend.

**Fix.** The wait lasts at least until all that the newest known block holds is final, and no answer counts beyond its own poll. For this process's own transactions it asks the outbox, and not the ledger.
A balance that falls short is read again at the newest block, by its hash. A revert's reason is read at blocks that are named by hash, and is asked for again if a backend lacks the block.
An estimate that names no block gives a refusal only on a ledger that takes no other kind.

A stale backend can still hide another process's transaction that is in no block yet. The contract then refuses whichever comes second, and the wait that follows that refusal sees the block.

**Cost.** One more call for each poll of the wait, and two more for a send when the balance falls short. Not measured.

**Test.** `a_deposit_that_is_repeated_before_it_is_final_is_not_refused_on_a_stale_backends_word` in `e2e/repeats.rs` is the first case. In `crates/chain/tests/ledgers/recovering.rs`: the tests whose names begin with `a_stale_backend`, and
`a_reorganization_does_not_end_the_wait_for_what_this_process_will_send_again`. All failed without the fix, and pass with it.

**Attack.** An independent review read the wait, the balance and the estimate, and found no hole in them. The reason for a revert could still come from a block that is then dropped: see [done-in-a-dropped-block](done-in-a-dropped-block.md).
The sender's repair still believed `latest`, which is [stale-backend-hides-a-stall](stale-backend-hides-a-stall.md). The pages showed a stale backend's refusal, which the first of those entries has too.
The load balancer of the fault tests now has its stale backend answer for `pending`, and the three tests that use it still pass. No older test was changed by the fix.

**Commits.** f4199ce, f670f07.
