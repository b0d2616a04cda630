# key-node-forgets-its-restore: key nodes served a given-up ledger before they had told it so
**State:** fixed

**Found by.** Two runs of `key_nodes_stop_a_machine_that_comes_back_after_its_ledger_was_restored_elsewhere` on a busy machine, after the fix of [given-up-second-restore-runs](given-up-second-restore-runs.md).

**How it showed.** The old folder was never halted, and both key nodes had noted its mark in place of the restored chain's.

**Cause.** Their first call came before the ledger listened. They had saved no final block, so they served it, and noted that before their next call.

**Fix.** A key node notes a chain only once that has heard its testimony. The ledger remembers until its next start who has given it up, so they need not all call in the same second.

**Test.** That one, which meets the race only now and then, and `only_more_key_nodes_than_may_be_bad_can_say_that_a_ledger_was_given_up` for the ledger's half.
