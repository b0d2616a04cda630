# up-waits-for-a-halted-ledger: `veilpay up` did not say that its ledger had been halted
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** It waited in silence, or blamed the test dollars.

**Cause.** It watched the ledger's processes only until they were ready.

**Fix.** It watches them while the other nodes start.

**Test.** `any_one_node_stops_a_ledger_on_an_old_copy_of_its_folder_even_after_its_own_restart`.
