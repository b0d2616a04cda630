# hire-undoes-dismissal: a repeated `hire` took back a worker who was dismissed meanwhile

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** With one call held up until a dismissal was final, `hire` exited 0, and the worker had a salary and credit again.

**Cause.** The check for dismissed workers and the choice of whom to hire were two reads, and the contract hired anyone who was not employed.

**Fix.** One read decides both. The contract's `hire` names a block, and takes back only workers whose salary was last set by then. Without `--rehire` that is 0. A plain flag would have let a held-up `--rehire` undo a second dismissal.

**Cost.** One more argument of `hire`. Its gas was not measured apart.

**Test.** `a_repeated_hire_does_not…` in `e2e/runs.rs` is the first case, and passes. Also `a_hire_that_is_overtaken…` there, and `aHireThatWasHeldUp…` in `PayFiles.t.sol`. Other tests that call `hire` got the new argument.

**Attack.** An independent review ran the tests and found one more form. `--rehire` named one block for the whole file. When it met another hire and looked again, it also took back a worker who was employed when it began and had been dismissed since. It now keeps a block for each row, and 0 for those who were employed. The test is `a_rehire_takes_back_only…` in `e2e/runs.rs`.

A second independent review ran that test, and read the contract's single block for a batch against a hire that is held up. It is enough: whoever is hired and dismissed meanwhile has a later block than any that was final when the command began. The second look had a wrong exit code, which is in [down-after-done](down-after-done.md).

**Commits.** 27e1cab, 4b50dd3.
