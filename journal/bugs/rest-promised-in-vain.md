# rest-promised-in-vain: a stopped `pay` promised that the same command does the rest, and it did not

**State:** fixed

**Found by.** An independent tester of the promises.

**How it showed.** New rates overtook a rest of several batches. It exited 4 and said that the same command does the rest. The repeat exited 3, and asked for `--despite-change`.

**Cause.** Those words followed every failure of a batch, also one that lasts. The repeat is right to refuse.

**Fix.** Only the words changed: the same command does the rest "or says what stands in its way".

**Cost.** None.

**Test.** `a_rest_that_new_rates_stop_does_not_promise_that_the_same_command_pays_it` in `e2e/runs.rs`, which failed before the fix. It also follows the repeat's advice, and the rest is paid.

**Attack.** An independent tester let new rates overtake a rest of three batches, on real processes. It exited 4 with the new words, and the repeat exited 3 and named `--despite-change`. That paid the three once, and the treasury was right.

**Commits.** 2e44937.
