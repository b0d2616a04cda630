# only-20-named: after an abandoned run, the clerk could not learn who was paid

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** With 40 of 60 paid, the command named 20, and the only other way that it offered paid all 40 again.

**Cause.** The list of a file's problems was cut at 20.

**Fix.** Every line is named, and `--rest` pays just the others from the same file.

**Cost.** A file with many bad lines prints a long error.

**Test.** `everyone_whom_an_abandoned_run_paid_is_named_and_can_be_left_out` in `e2e/runs.rs`. It replaces the first case, which accepted either cure, and asks for both. It passes.

**Attack.** An independent review ran the test, and read how the lists are made in both clients. Nothing cuts them. The replaced test is stricter than the first.

**Commits.** 27e1cab.
