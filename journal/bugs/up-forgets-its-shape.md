# up-forgets-its-shape: a plain `up` after `down` failed with replicas, or added gateways without gas
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** After `--ledger-nodes 3`, a plain `up` failed. After `--gateways 2`, it started a third gateway that had no gas.

**Cause.** Both counts had fixed defaults, and nodes were funded only at deployment.

**Fix.** Both default to what the network file has. A gateway that the file does not have yet is funded before the file is written.

**Cost.** None.

**Test.** `local::a_plain_up_keeps_the_shape_of_a_network_and_a_further_gateway_gets_gas`. It joins the two tests that first showed the bug, and also adds a gateway on purpose.

**Attack.** An independent review ran `--ledger-nodes 3` on a lone ledger and `--ledger-nodes 1` on three replicas. Both are refused with the reason, and a plain `up` worked after the first. By reading, the joined test asserts all that the two did. Nothing broke.

**Commits.** 32efc16.
