# wrong-root: a checkpoint that contradicted the votes passed as clean

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the benchmark's checker.

**How it showed.** All operators voted the true digests of seven handles, and another root was recorded. The checker found no violation, and its one "not checked" note did not fail the run.

**Cause.** The witness kept a manifest only if it gave the recorded root, so a wrong root had none, and the checker skipped the batch. Beneath that, nothing that the checker skipped counted against a run.

**Fix.** The checker rebuilds the root from the votes when every handle has a quorum. In a real run only the handles that someone reads have votes on record, so that alone would seldom help. The witness therefore also saves a manifest that contradicts the root, if more operators give it than may lie. Whatever the checker skips is now a typed gap, a verdict with a gap is not clean, and the benchmark exits with code 3. The exception is a network that was started elsewhere without fronts: its verdict is not clean either, but it still exits with 0, since whoever ran it chose that.

**Cost.** There is a new exit code, and the report has a new key, `not_checked`. Histories have version 3, and older ones cannot be read.

**Test.** `a_recorded_root_that_contradicts_a_quorums_votes_on_every_handle_is_a_violation` is the first case, and passes. Also `a_checkpoint_that_nothing_opens_is_not_clean`, `a_manifest_that_contradicts_the_root_is_saved_if_an_honest_operator_must_have_given_it` and `what_could_not_be_checked_does_not_pass`. The planted bug `wrong-root` was played once, and caught as `changed` for 58 checkpoints. Replaced tests: the first case moved to `doctored.rs` and now names the violation. `their_records_merge_into_the_history_which_says_what_nobody_watched` and the measurement in `full_size.rs` used "clean" to mean "no violation", and now say so.

**Attack.** An independent review read the rebuilding of roots and the witness's rule, and found no wrong root that passes as clean. The moved test names its violation, and is stricter. Elsewhere it found histories with violations that did pass: see [damaged-length](damaged-length.md), [signed-unchecked](signed-unchecked.md) and [asked-again](asked-again.md).

**Commits.** c3e9ba8, be517b6.
