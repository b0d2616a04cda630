# bad-table-exit-code: a mistake in a node's configuration ended it with 1, not 3
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** With `slotz = 96` in its table, a node exited with 1, so a service manager restarted it for ever.

**Cause.** Only errors from loading the common part of `node.toml` gave 3. A role reads the rest later.

**Fix.** An error that carries `BadConfig` gives 3 wherever it arises. The role's table has it, and so do the same fault's other forms: a value out of range, a bad ledger URL, bad TLS files, and a key that has no seat.

**Cost.** None.

**Test.** `local::a_mistake_in_a_nodes_configuration_ends_it_with_code_3`. It is the first case, widened to those forms and to the registrar.

**Attack.** An independent review only read the fix and its test, which keeps the first case's three roles and its mistake. It found nothing.

**Commits.** 32efc16.
