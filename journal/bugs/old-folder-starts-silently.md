# old-folder-starts-silently: a lone ledger on an old copy of its folder replaced final blocks
**State:** partly fixed

**Found by.** An independent test of changes of members.

**How it showed.** `finalized` went from 43 back to 13, and block 43 got another hash.

**Cause.** Nothing inside a folder tells an old copy from a node that was stopped.

**Fix.** A lone node notes how far its chain has got outside the folder, in `--state-dir`, and refuses a folder that falls short. That costs a small write for each block, for which nothing waits.

That missed a copy on another machine, a whole machine that was taken back, and three replicas that were. So the ledger also certifies what it calls final, every other node keeps the newest certificate, and a ledger that is shown one of a block which it lacks halts for good ([the decision](../restores.md#an-old-folder)).
That costs each node a call and a small write a second.

**Still open:** on another machine, a copy runs until the first node that knows better calls it. No fix is possible for that time. All that it can read is the same as if it had been moved there properly, and it must start without other nodes (D3). A restore from its folder keeps what it made final meanwhile.

**Test.** `a_lone_node_refuses_an_old_copy_of_its_folder_until_that_is_restored`, `up_and_down_say_what_is_true_of_a_network_that_is_dead_paused_or_an_old_copy`, the ledger's `certificates.rs`, and `any_one_node_stops_a_ledger_on_an_old_copy_of_its_folder_even_after_its_own_restart`.
Expected to fail, since no other node runs in it: `a_lone_node_refuses_an_old_copy_of_its_folder_on_another_machine`.
