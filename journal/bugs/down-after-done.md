# down-after-done: `abandon`, `dismiss`, `revoke` and `create` could exit 4 or 6 after taking effect

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the command line under faults, suspected it from the code.

**How it showed.** With every read failing once the transaction was sent, each of them reported that error, which tells a script that nothing happened.

**Cause.** Each reads the ledger once more after its change is final, for its report or to see whether more is left.

**Fix.** Such a failure is exit 8, and says that a change has taken effect. `create` leaves out its line on the quota if only that cannot be read.

**Cost.** None.

**Test.** `a_command_that_cannot_read_the_ledger_after_its_change…` in `e2e/runs.rs`.

**Attack.** An independent review ran the test, and read `pay`, `hire` and `year` for a read after the change. It found none that is reported as a refusal.

A second independent review found two more forms. A `pay` or `hire` that could not read the ledger between two batches exited 4 or 6, with some workers done. So did a `hire` that met another and then could not read the rates, and by reading it could exit 3 if they had risen. A failed read now gives exit 8, and risen rates give the refusal that the contract gave, with exit 4. The tests are `a_run_that_cannot_read_the_ledger_half_way…` in `e2e/repeats.rs` and `a_hire_that_cannot_read_the_rates…` in `e2e/runs.rs`. Both got exit 4 without the repair. Its cost is that a file of several batches also exits 8 if the read fails before the first.
A run that is truly refused part way, or finds gas too dear, still exits 4 or 5 and says that some workers may be done. That keeps C4 and the help: it first waits until every batch that it sent is final or gone, so nothing can take effect later, and only exit 3 says that nothing was sent. A third independent review read that repair, ran its two tests and three more of runs and hiring, and found no way to a false verdict. It played no new case.
By reading, any error of the client, such as a changed network key, now also exits 8 from a command of several batches, even before the first. That is more careful than it need be, and a repeat is safe. The helper that changed in `runs.rs` asserts what it did before.

**Commits.** ba41e56, 4d6df01.
