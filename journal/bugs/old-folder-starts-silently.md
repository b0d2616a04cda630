# old-folder-starts-silently: a lone ledger on an old copy of its folder replaced final blocks
**State:** partly fixed

**Found by.** An independent test of changes of members.

**How it showed.** `finalized` went from 43 back to 13, and block 43 got another hash.

**Cause.** Nothing inside a folder tells an old copy from a node that was stopped.

**Fix.** A lone node notes how far its chain has got outside the folder, in `--state-dir`, and refuses a folder that falls short. That costs a small write for each block, for which nothing waits.

**Still open:** a copy that is started on another machine or under another path, or a whole machine that is taken back. The other nodes then halt, as before. [The decision](../restores.md) says why the file's inode and the other nodes' word were not used.

**Test.** `a_lone_node_refuses_an_old_copy_of_its_folder_until_that_is_restored`, `up_and_down_say_what_is_true_of_a_network_that_is_dead_paused_or_an_old_copy`. Expected to fail: `a_lone_node_refuses_an_old_copy_of_its_folder_on_another_machine`.
