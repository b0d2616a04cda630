# foreign-folder: an operator took another network's data folder for its own, and signed that network's roots
**State:** fixed

**How it showed.** Two networks shared a ledger, and an operator moved from one to the other with its folder. It reported `complete`, gave no vote on a recorded value, and signed an old root for the new `Checkpoints` contract.

**Cause.** Nothing in the folder named its network.

**Fix.** The data folder of every operator, key node, gateway and registrar has a file `network`, with the chain id and the executor's address. Another network's folder is refused with code 3, before anything in it is opened. A name that is lost or damaged is written again, so the operator's store holds the name as well.

Key nodes had a mild form of the fault, by reading: they would serve the old network's evidence against the new one's operators. Gateways keep nothing.

**Cost.** One small file in each data folder.

**Test.** `faults`: `an_operator_that_moves_to_a_new_network…`, the first case, passes, and now also checks the exit code. `the_data_folder_of_another_network_is_refused_but_a_damaged_name_is_not` and `a_store_of_another_network_is_refused_and_kept`.

**Attack.** Not yet attacked.
