# foreign-folder: an operator took another network's data folder for its own, and signed that network's roots
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the operators.

**How it showed.** Two networks shared a ledger, and an operator moved from one to the other with its folder. It reported `complete`, gave no vote on a recorded value, and signed an old root for the new `Checkpoints` contract.

**Cause.** Nothing in the folder named its network.

**Fix.** The data folder of every operator, key node, gateway and registrar has a file `network`, with the chain id and the executor's address. Another network's folder is refused with code 3, before anything in it is opened. A name that is lost or damaged is written again, so the operator's store holds the name as well.

Key nodes had a mild form of the fault, by reading: they would serve the old network's evidence against the new one's operators. Gateways keep nothing.

**Cost.** One small file in each data folder.

**Test.** `faults`: `an_operator_that_moves_to_a_new_network…`, the first case, passes, and now also checks the exit code. `the_data_folder_of_another_network_is_refused_but_a_damaged_name_is_not` and `a_store_of_another_network_is_refused_and_kept`.

**Attack.** An independent review deleted the name, and moved the folder to another network. The store refused it, as it should. But the other network's name had been written by then, so the folder's own network refused it from then on. A folder is now named only once its node serves, which an operator does after it has accepted its store. Test: `a_folder_that_has_lost_its_name_is_refused_by_another_network_and_still_serves_its_own`, which fails without that. `the_data_folder_of_another_network…` now serves before it looks for the name, and asserts the same.
By reading, a key node whose folder has lost its name takes it as its own. All that it holds is evidence, and the last final block that it saw. The author's change to the first case only adds a demand.

A second independent review read that repair, and ran the changed test, which is as strict as before. It showed that a key node on such a folder served the other network's evidence against its own operators. A key node now drops, at its start, every exhibit that its operator did not sign for this network: `the_evidence_of_another_network_accuses_nobody` fails without that. The last final block needs no such check, by reading. On the same ledger it is true, and on another the node waits for that height and then halts with an alarm, so it never answers wrongly. A third independent review read that last repair, and ran the tests of the key node's files again. It played no new case. True evidence is not lost, since the check at the start is the one that each batch passed when it came. The two changed tests keep their assertions, and the dealing that moved in `ceremony.rs` is the same.

**Commits.** ccce0cb, f4f9344, 5b8c1fd.
