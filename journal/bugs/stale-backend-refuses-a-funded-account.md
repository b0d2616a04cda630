# stale-backend-refuses-a-funded-account: a backend that had not seen an account's gas money got its transaction refused
**State:** fixed

**Found by.** An independent tester of the fix of [anvil-unknown-block-is-a-refusal](anvil-unknown-block-is-a-refusal.md).

**How it showed.** With 40% of calls going to an anvil that had stopped before the account was funded, 3 of 60 deposits exited 4 with "insufficient funds". That breaks C5. Nothing was lost or done twice.

**Cause.** Three rejections in a row cancel a transaction, and all three could come from the stale backend.

**Fix.** A rejection for lack of funds is held against the balance at the head. If the money is there, the endpoint is at fault, and it takes 120 rejections, as for its other faults.

**Cost.** One more read for each such rejection. A ledger that counts the account's later transactions against it too is now given 120 blocks, where it had three.

**Test.** `a_stale_backend_that_knows_of_no_funds_gets_no_transaction_cancelled`, which failed without the fix.

**Attack.** An independent tester ran the first case again twice on 9cce68b, with anvil under Osaka's rules. With 40% of calls going to the stale backend, 120 of 120 deposits exited 0, as did all with none going there.
On the bundled ledger, a second transfer that the first had left unpaid for was still refused, with code 4, in about 5 s.

**Commits.** 9cce68b.
