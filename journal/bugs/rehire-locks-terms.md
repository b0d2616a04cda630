# rehire-locks-terms: one worker who came back without credit kept the firm from raising its rates

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** After a worker with a limit was dismissed and hired again with none, `payroll rates`, `payroll salary` and a repeat of that `hire` were refused by the access list.

**Cause.** The zero that replaces the old limit was granted to the worker only. An empty `setLimit` did the same.

**Fix.** Every salary and limit goes through one function, which grants it to both sides.

**Cost.** One more grant when a limit is set to nothing; not measured.

**Test.** `terms::terms_can_be_changed_after_a_worker_came_back_without_credit`, which is the first case: it passes.

**Attack.** An independent review read every place that stores a salary or a limit, and each grants it to both sides. It ran the test again, now that a rise of the rates also proves a cover for that zero limit, and it passes.

**Commits.** c49d2f3.
