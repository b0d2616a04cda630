# checker-blames-a-killed-rival-file: the payroll's fault test could call a right pay wrong
**State:** fixed

**Found by.** An independent tester of the fixes to payroll, with seed 59500.

**How it showed.** The run failed `once` and `right`. A killed pay's batch had landed late, just after a pay of another file for the same run had been killed too.

**Cause.** The checker booked the batch to the later command, with that file's bonus. The system had paid the run's own.

**Fix.** A payment in a run that has begun is booked to a command with that run's file, if there is one.

**Cost.** None. `make test` takes about half a minute more.

**Test.** `make test-record` judges the saved record of that run. It failed before, and now keeps all 14 checks and catches all 21 spoiled copies.

**Attack.** The tester wrote this change of a fault test, and another checked it by reading. It only chooses among commands that could have caused the event.
If the system did pay the other file's bonus, every later figure would differ from the books and break `right`. If the other file's command exited 0, that would break `done`.

**Commits.** a5a4f48.
