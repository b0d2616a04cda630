# abandoned-rest-hides-a-pay: once a rest was abandoned too, a worker who had had it under another name was paid it again

**State:** fixed

**Found by.** Not recorded.

**How it showed.** Run 1 was abandoned. One worker got its rest in run 2, under a new name. The clerk removed that line, as the refusal of `--rest` advises, and began the rest as run 3, which was abandoned too. `--rest` with the first file then paid that worker again, unasked, and exited 0. The page chose that payment by itself for a cut file.

**Cause.** Both clients looked for pay of other periods only since the period's latest abandoned run.

**Fix.** The command line looks since each abandoned run of the period that `--despite-run` does not name, and the page since the first. The page now offers the rest whenever it warns of it: for a cut file it offered only a new run. The refusal now says that `--despite-run` needs `--rest` beside it, since alone it asks for new pay.

**Cost.** A worker who was paid for another period after two abandoned runs of one period needs `--despite-run` for both. The workers' records are read once for each such run.

**Test.** `an_abandoned_rest_does_not_hide_who_had_the_rest_under_another_name` in `e2e/runs.rs`, and "an abandoned rest does not hide…" in `apps/web/test/periods.test.ts`. They are the first cases. Both failed before the fix, and pass. The model of `payroll-under-faults` has the wider refusal, and its workload is unchanged.

**Attack.** An independent tester reran the case on three replicas, with runs that were cut by killing the command line. `--rest`, `--rest-of` for either run, `--again` and a `--despite-run` for the later run alone were all refused with the worker's name. The page warned of that worker for the whole file and for a cut one, and chose nothing by itself.
The model's wider refusal equals the command line's. It is no weaker, since the checker also faults a pay that the model forbids. But by reading, the workload never abandons a rest, so only the two tests above hold this rule.

**Commits.** 52c035e.
