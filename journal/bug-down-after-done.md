# down-after-done: `abandon`, `dismiss`, `revoke` and `create` could exit 4 or 6 after taking effect

**State:** fixed

**How it showed.** With every read failing once the transaction was sent, each of them reported that error, which tells a script that nothing happened.

**Cause.** Each reads the ledger once more after its change is final, for its report or to see whether more is left.

**Fix.** Such a failure is exit 8, and says that a change has taken effect. `create` leaves out its line on the quota if only that cannot be read.

**Cost.** None.

**Test.** `a_command_that_cannot_read_the_ledger_after_its_change…` in `e2e/runs.rs`.

**Attack.** An independent review ran the test, and read `pay`, `hire` and `year` for a read after the change. It found none that is reported as a refusal. A `pay` or `hire` that is stopped after some batches still exits with the code of what stopped it, and says that some workers may be done.
