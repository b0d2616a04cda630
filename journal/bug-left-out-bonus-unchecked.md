# left-out-bonus-unchecked: the rest of a run was "done", and nobody heard of a bonus that had counted as zero

**State:** fixed

**How it showed.** A program sent a batch with a bonus that the network rejects, and did not stay to see it. The run was abandoned, and its rest was paid from the same file. The command line exited 0, and the page said that the run was final. That breaks Y24.

**Cause.** Both clients judged the earlier batches of the run that they finished, but not those of the runs whose workers they left out. It is another form of [skipped-bonus-unchecked](bug-skipped-bonus-unchecked.md).

**Fix.** They judge those runs too. The rest is paid, and then the rejected bonuses are named, as when a run is resumed.

**Cost.** A rest reads each batch of those runs, and names a rejected bonus again that was named before. Not measured.

**Test.** `a_rest_names_the_rejected_bonus_of_a_worker_whom_it_leaves_out` in `e2e/files.rs`, and the test of that name in `web/test/periods.test.ts`. They are the first cases, and both failed before the fix.

**Attack.** An independent review found and fixed it. That repair has not been attacked.
