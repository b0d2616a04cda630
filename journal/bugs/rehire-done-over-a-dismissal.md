# rehire-done-over-a-dismissal: `hire --rehire` said "done before" of a worker whom a held-up dismissal had just removed
**State:** fixed

**Found by.** An independent tester of the fix of [held-up-opposite](held-up-opposite.md), which had left this case out.

**How it showed.** The command read one worker as employed, and took back another. A held-up dismissal of the first won its nonce, and was final before the command exited 0. That breaks C2.

**Cause.** It looked at the workers again only if it had hired nobody.

**Fix.** It looks again whenever it counts a worker as done before, and exits 4 with the worker's name.

**Cost.** One more read of the file's workers.

**Test.** `a_rehire_is_not_done_if_a_held_up_dismissal_overtakes_it`, which failed without the fix.

**Attack.** An independent tester ran the case again on real processes. It exited 4 and named the worker, 3 times of 3. A rehire that nothing overtook still exited 0, also beside a pay run.
A second tester saw the same, 3 times of 3. The command also exited 4 when it had nobody to take back, and running it again then hired the worker.

**Commits.** 3707194.
