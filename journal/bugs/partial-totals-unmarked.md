# partial-totals-unmarked: the page showed and exported the totals of a part of a run as that run's totals

**State:** fixed

**Found by.** The author of its fix, in a search of the pages for wrong answers.

**How it showed.** A run had paid one of its two workers. The page showed its totals, and exported them as `totals-run-N.csv`, with the count of those who were paid and no word of the other. An auditor who was granted the run at that moment went on seeing that part as the run's totals after the run was finished. `veilpay payroll totals` says "Workers NOT paid" in both cases.

**Cause.** The page took a run's figures from the events of its batches and grants, which do not hold the size of the run's file.

**Fix.** It reads each run's record, and says how many workers the figures that it shows leave out. For an auditor those are the figures of its copy.

**Cost.** The export has one more column at its end, `workers_unpaid`. Once a run is paid while the page is open, each poll takes one more call, and one for each such run. Time was not measured.

**Test.** "totals of a part of a run say so, also in a copy that an auditor keeps" in `apps/web/test/periods.test.ts` is the first case. It fails without the fix, for the employer and for the auditor. Replaced: the header that "the totals equal a plaintext run, on the page and in the export" expects has the new column.

**Attack.** An independent review held the page's count against the command line's, for the employer and for an auditor's copy, and for a run that is abandoned, names no file or is dropped by a reorganization. That was by reading, and found nothing. It ran the test. The replaced test is as strict as before: it still compares the whole header, and the same figures.
An independent tester then cut a run of three after one worker and after two, abandoned it and paid its rest, in a real browser on three replicas. The notice and the export were right each time, for the employer and for an auditor's old and new copy. The command line gave the same figures for the old copy and for the rest.

**Commits.** 2a68038.
