# left-out-bonus-unchecked: the rest of a run was "done", and nobody heard of a bonus that had counted as zero

**State:** fixed

**Found by.** An independent review of the fix of [skipped-bonus-unchecked](skipped-bonus-unchecked.md).

**How it showed.** A program sent a batch with a bonus that the network rejects, and did not stay to see it. The run was abandoned, and its rest was paid from the same file. The command line exited 0, and the page said that the run was final. That breaks Y24.

**Cause.** Both clients judged the earlier batches of the run that they finished, but not those of the runs whose workers they left out. It is another form of [skipped-bonus-unchecked](skipped-bonus-unchecked.md).

**Fix.** They judge those runs too. The rest is paid, and then the rejected bonuses are named, as when a run is resumed. Abandoning a run names them as well.

**Cost.** A rest reads each batch of those runs, and names a rejected bonus again that was named before. Abandoning reads the run's batches, and the command line then exits 4 if a bonus was rejected, although the run is abandoned. Not measured.

**Test.** `a_rejected_bonus_is_named_when_its_run_is_abandoned_and_by_a_rest_that_leaves_its_worker_out` in `e2e/files.rs`, and "a rest names the rejected bonus…" in `apps/web/test/periods.test.ts`. They are the first cases, and both failed before the fix.

**Attack.** An independent review found and fixed it. A second one broke that fix in both clients, on a real network: a file that was cut to the unpaid lines leaves nobody out, so its rest was "done" and named nothing. Nor was anything named if no rest was paid.
A run ends by being finished or abandoned, so both now name its rejected bonuses. The e2e test now expects that of `abandon` too, and the page has "a rejected bonus is named when its run is abandoned".

A third review found the changed e2e test stricter than before, and broke the fix once more in both clients, on a real network. If nobody saw the run abandoned, as after a raw call or a closed tab, a cut file's rest still named nothing.
Both clients now judge every abandoned run of the period that they pay. `a_cut_file_names_the_rejected_bonus_of_a_run_that_was_abandoned_unseen` and the page's test of that name failed before.

A fourth review ran that e2e test, and read both clients for a new, a resumed and a confirmed run. They judge the same runs, and it found no rest that is "done" over a rejected bonus. It did not run the page.
By reading, a run that was abandoned unseen is not judged by a run of another period. Its rejected bonuses are then named only if `abandon` is given again, or [on the page](reload-hides-an-abandoned-runs-bonus.md) while it is the latest run.

**Commits.** e1fb597, 438e4f1, e866d49.
