# saved-unknown: a saved operation was reported as never emitted
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** A contract without a quota emitted 10,000 inputs. Fifty blocks after the last was final, its stage was `unknown`, which the network's page explained as "It was never emitted".

**Cause.** Nothing lists best-effort work by handle while it waits on disk, and the operator took "I cannot find it" for "it does not exist".

**Fix.** There is a new stage, `undetermined`, and the page says that the operation may be saved and must not be sent again. An operator gives it in place of `unknown` while any best-effort work waits, on disk or in a block that is not final, and while it lags behind the ledger's head.
The gateway had another form of the fault: it said `unknown` when no operator answered, or only liars did. It now needs that word from more operators than may be bad.

**Cost.** A new value on the wire and in the gateway's API, which an older SDK refuses. While junk waits, a handle that was truly never emitted is `undetermined` too.

**Test.** `e2e`: `a_saved_operation_that_waits_without_a_quota_is_not_called_unknown`, the first case, passes. `it_calls_no_handle_unknown_while_best_effort_work_waits_or_it_lags` and `a_handle_is_unknown_only_if_an_honest_operator_says_so`. The simulator's rule against disowning now covers best-effort work. The page's text has no test.

**Attack.** An independent review ran the first case, and read the rest: work in a block that is not final, on disk, in a skipped block, expected from a peer, and after a restart; and the gateway's median against six liars. It found no way to `unknown` for a handle of a block that the operator has taken in. An operator counts as at the head while it is one block behind what its ledger last said, so a handle of the very newest block can still be `unknown` for a moment.
A second independent review found by reading that this breaks no promise. Such a block is not final, so its operations are not yet saved, and no operator can know of a block before it hears of it. No client acts on that stage. The page's sentence did claim too much, and now excepts a handle that was sent just now.

**Commits.** 233a285, 58ae991.
