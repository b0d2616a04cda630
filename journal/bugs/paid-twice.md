# paid-twice: an abandoned or old file was paid again without a question

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** January was abandoned half way, its rest and February were paid, and January's file then paid everyone again. The contract paid an abandoned run's worker again in the next run. After 104 more runs, any file was paid again.

**Cause.** The contract marked workers by run alone. The clients skipped the fingerprints of abandoned runs, looked only 104 runs back, and had one flag that turned every check off.

**Fix.** Every run pays for a period, and the contract refuses a worker whom another run of that period has paid. A period goes by its first run and may have a name. A run that names none stays in the period of an abandoned run before it. The usual period has one run and needs no storage of its own. The clients read every run, page by page, and count abandoned ones. Each flag now answers one doubt: `--again` the same file, `--despite-run N` one abandoned run, and `--rest` leaves out whoever the period has paid.

The first design had a gap: a rest that was paid under a new name could be paid again with `--rest`. The clients now name whoever was paid since the abandoned run.

**Cost.** Measured in `Gas.t.sol`, before other changes of this round: a later payment in a batch of 200 went from 243,577 to 243,965 gas, and a batch of one from 600,007 to 608,226. Some 4,000 of that were saved afterwards. A payment in a period's second run takes one more slot, about 22,000 (not measured). Payroll's code grew by 1.1 KB. `payFromFile`, `hire`, `Run` and `BatchPaid` changed. A pay makes one more call for every 100 runs that the firm has had. `--again` no longer waives an abandoned run.

**Test.** `PayFiles.t.sol`: `whoeverAnAbandonedRunPaid…`, `nobodyIsPaidTwiceForANamedPeriod…`, `aPeriodsFirstRun…`. `e2e/runs.rs`: `the_file_of_an_abandoned_run…`, `a_file_is_recognized_however…`, `no_file_and_no_flag…`, `a_rest_that_was_paid_under_another_name…`. The first cases are three of these, and pass. Replaced tests: `whoeverAnAbandonedRunPaid…` now uses two fingerprints and expects the refusal. `the_file_of_an_abandoned_run…` and `a_half_paid_run_must_be_finished…` say `--despite-run 1` where they said `--again`, and the latter's last line asserted this bug. The model of `payroll-under-faults` has periods, and its people give both flags where they gave `--again`. They also pay rests and name periods. In 200 s under faults, with 642 payments and 3 abandoned runs, it found no fault with any pay or hire.

**Attack.** An independent review ran the README's commands, and then a clerk's slips. It found three holes.

- A month that was paid as `2027-02` was paid again, from a corrected file, when the name was left out. The README's own example named no period. The contract now refuses a new period without a name once a firm has named one, the clients ask such a firm for a name or for the rest, and the example names one. On the page, a name that was typed while the file was being read was ignored. The field is now locked meanwhile, and the review shows the name.
- `2027-2` paid that month once more. The clients now read it as `2027-02`. Any other misspelling is still a new period, and locks nothing: the right name stays free.
- `--again`, which a firm with one monthly file always gives, also waived the check for a rest that was paid since. That now takes `--despite-run`.

The name stays optional for a firm that has never given one. Its run's number is then the period's name, and a new number with a changed file is new pay. The refusal of a changed file under the old number now says so.

The tests are `aFirmThatHasNamedAPeriod…` in `PayFiles.t.sol`, `a_periods_name_that_is_forgotten…` in `e2e/runs.rs`, and `apps/web/test/periods.test.ts`, which also covers the page's paging and its sentence on a rest. The replaced tests above are as strict as before. The review made `a_rest_that_was_paid_under_another_name…` expect a refusal with `--again`. In `payroll-under-faults`, every other firm now names all its periods from its fifth run or so, and the others name none. Its seed 3 then kept every promise for 200 s, with 780 payments and 3 abandoned runs, with killed clients and no faults on nodes.

A second independent review looked in that repair for a false refusal or a firm that is locked for good, and found neither. It read the contract and both clients for every way to resume a run. It ran a firm with a stray name, an unpaid rest and a new year, which paid on, and whose commands all did nothing when repeated (`a_firm_with_a_stray_name…`). A name that is given by mistake does oblige the firm to name every later period. The changed tests are as strict as before: the one in `e2e/runs.rs` gained a refusal, and the others only the new field. The checks of `payroll-under-faults` are unchanged, and its model forbids only what the program now refuses. It never gives `--despite-change`. With it, seed 3 kept every promise for 240 s under faults, with the hazards `files` and `clerks`: 760 payments, 5 abandoned runs, 9 new years and 17 changes of rates.

**Commits.** 27e1cab, a3a316c, 4b50dd3.
