# held-up-opposite: a held-up `dismiss` or `hire --rehire` undid a later command that had said "done"

**State:** fixed

**Found by.** An independent tester of the clients, by reading. It was then shown on real processes.

**How it showed.** A dismissal was held up on its way to the ledger, and its command was killed. `hire --rehire` found the worker employed and exited 0. The dismissal then landed. The other way round, a held-up rehire took back a worker for whom `dismiss` had just exited 0.

**Cause.** A command that finds nothing to do sent nothing, so the held-up transaction's nonce stayed free. The contract's versions do not stop it, since no state has changed in between.

**Fix.** Such a command now uses up the next four nonces with empty transfers, waits until they are final, and looks again. Four is how many batches a hire has on their way at once: one transfer would only clear the way for the second batch. If the held-up transaction won, `dismiss` dismisses, and `hire --rehire` exits 4 and names the worker. The contract has no room for a counter like that of `revoke`. The pages cannot dismiss, and ask to take back only workers who are dismissed.

**Cost.** A `dismiss` or `hire --rehire` that is already done takes 84,000 gas and a round of finality. A transaction with a later nonce is not voided, such as one that another program signed far ahead. Like any whose outcome is unknown, it may still land.

**Test.** `a_dismissal_that_is_held_up_does_not_outlive_a_rehire` and `a_later_batch_of_a_rehire_that_is_held_up_does_not_outlive_a_dismissal`, in `e2e/repeats.rs`. Both failed before the fix. [Another](rehire-done-over-a-dismissal.md) has the held-up transaction win its nonce.

**Attack.** An independent tester held up transactions in a proxy, on real processes. A dismissal and all four batches of a rehire were voided. Where the held-up transaction won its nonce, `dismiss` dismissed and `hire --rehire` exited 4.
In three pay runs of eight batches, the empty transfers of two commands beside them disturbed nothing, and the treasury was right.
One hole was found, 3 times of 3: [rehire-done-over-a-dismissal](rehire-done-over-a-dismissal.md). A plain `hire`, which never takes a worker back, voids nothing: a held-up dismissal still landed after it. No older test was changed by the fix.

**Commits.** 2e44937.
