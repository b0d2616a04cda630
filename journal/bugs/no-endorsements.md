# no-endorsements: with no endorsement on record, the check of votes could not fail

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the benchmark's checker.

**How it showed.** Every operator was watched, and shares left with no vote and no endorsement. The verdict was clean, with no note.

**Cause.** The checker assumed that a checkpoint with no endorsement on record was older than the fronts.

**Fix.** A front that is put before a running operator records the ledger's head at that moment. Only such operators, and only for blocks up to that head, may have endorsed unseen. A share that needs this excuse is the gap `older_checkpoint`, and any other is `under_quorum`.

**Cost.** A standalone operator's front makes one more call to the ledger when it starts.

**Test.** `shares_with_no_vote_and_no_endorsement_from_watched_operators_do_not_pass_in_silence` is the first case, and passes. Replaced tests: it moved to `doctored.rs`, and now demands the violation where a note used to do.

**Attack.** An independent review only read the fix. No share passes as clean without a quorum of votes or endorsements from watched operators, provided that its answer names its ciphertexts, as every real one does. The moved test is stricter.

**Commits.** c3e9ba8.
