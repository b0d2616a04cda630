# old-folder-starts-silently: a lone ledger on an old copy of its folder replaced final blocks
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** `finalized` went from 43 back to 13, and block 43 got another hash.

**Cause.** Nothing inside a folder tells an old copy from a node that was stopped.

**Fix.** A lone node notes how far its chain has got outside the folder, in `--state-dir`, and refuses a folder that falls short. That costs a small write for each block, for which nothing waits.

That missed a copy on another machine, a whole machine that was taken back, and three replicas that were. So the ledger also certifies what it calls final, every other node keeps the newest certificate, and a ledger that is shown one of a block which it lacks halts for good ([the decision](../restores.md#an-old-folder)).
That costs each node a call and a small write a second.

A copy on another machine still ran until such a node called. So a lone node's folder now names the place where it last ran. Anywhere else it exits with 3, until its operator vouches for it.
At first a node's certificate could vouch too, which [no node can rightly do](stopped-node-vouches-for-an-old-copy.md). So a move needs a person, and a container must keep its `--state-dir`.

**Open until then:** a machine that is taken back whole, with its note, and three replicas that all are, run until the first node that knows better calls. So does the first start of a folder of 0.2.0, which names no place, and a folder that a move to another machine has left behind.
All that they can read is the same as after a power cut, from which they must start by themselves (D3, L8). A restore from such a folder keeps what it made final meanwhile.

Nor can replicas, or a machine with another `--state-dir`, tell [a copy of a fresh restore](copy-of-a-fresh-restore-starts.md) from that restore.

By an independent reading of ab9e607b, a restore that begins while the old ledger still runs passes for a trial, even once the nodes have moved to it. If the old one is then started again at their address, no certificate halts it, where one did before that commit. Key nodes still halt a lone ledger, and nothing halts replicas. A restore's time is also that of its own machine, so a slow clock there can make a trial halt a live ledger until its operator deletes `blocks.outdated`. Neither has been repeated, or has a test.

**Test.** `a_lone_node_refuses_an_old_copy_of_its_folder_until_that_is_restored`, `up_and_down_say_what_is_true_of_a_network_that_is_dead_paused_or_an_old_copy`, the ledger's `certificates.rs`, and `any_one_node_stops_a_ledger_on_an_old_copy_of_its_folder_even_after_its_own_restart`.
For a move: `a_folder_that_last_ran_elsewhere_starts_only_on_its_operators_word_for_that_folder_and_place`, `a_network_that_has_moved_starts_only_if_its_owner_vouches_for_the_ledger`, and under the checker `an_old_disk_on_another_machine_costs_a_lone_ledger_only_time`.
Expected to fail, since no other node runs in it: `a_lone_node_refuses_an_old_copy_of_its_whole_machine`.

**Also open until then:** a ledger that was only cut off, and kept sealing while it was restored elsewhere, goes on when it is back. All that it can hear is the same as after [a trial](trial-restore-halts-a-lone-ledger.md), which must not halt it.
Expected to fail: `key_nodes_halt_a_ledger_that_was_only_cut_off_while_it_was_restored_elsewhere`.

**Closed by [witnesses](../witnesses.md),** which replace every guard above; 45467612 has those. A whole machine, three replicas and a ledger that was only cut off now make nothing final, with no other node running.
The tests are the ledger's `old_copies.rs`, the command's `old_copies.rs`, and `testing/powercut/old_ledgers.py`. Both tests that were expected to fail have successors that pass.
A folder of an earlier release has no mark yet, so its first start is taken on trust. `veilpay up` keeps its witness on the same machine, and does not see that machine taken back.
