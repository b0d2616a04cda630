# The second review

A second independent review broke promises that the first audit had passed. Each finding was shown on running processes of `4127358`.

| # | What was wrong | Fixed in | Test that failed before |
|---|---|---|---|
| 2 | Any contract could pose as a payroll, be handed an employer's file, and learn a worker's salary at another firm by naming it as the headroom. | `933f67a` | `nothing_is_encrypted_or_decrypted_for_a_contract_that_poses_as_a_payroll`, and in the browser `a link to a contract that poses as a payroll opens no page, for worker or employer` |
| 3 | Nothing verified the network's contracts, so a deployer could read everything, and a swapped member in the network file went unnoticed. | `933f67a` | `nodes_and_clients_refuse_a_network_whose_deployer_kept_power`, and in TypeScript `nothing is encrypted on a network whose deployer kept power` |
| 5 | A linked contract could make the pages send the worker's address to any server, and the pages had no content security policy. | `933f67a` | `a linked contract cannot send the browser to a stranger`, `pages served as static files can reach the network and nobody else` |

## 2, 3 and 5: addresses that were taken on faith

**The cause.** Nodes and clients believed any address that answered like the real contract, whether it came from the deployer's file or from
a stranger's link. Even reading such an address was unsafe, because viem follows a contract's `OffchainLookup` by default.

**The fix.** The network's addresses now follow by CREATE2 from the release's own code and the file's committees. An app registry records who
created each application and from what code, and neither Rust's `Firm` nor a page's session can be had without that check. The pages never call
an unverified contract, follow no `OffchainLookup`, and carry their own content security policy. Comparing code alone lost, because a constructor
can plant storage and leave the right code behind. [Verifying the contracts](verifying-contracts.md) has the other options.

**Others of the same kind.**

- A late `deployed_at` in the network file would have hidden operations. It is now checked against the executor.
- The TypeScript SDK never checked its ledger's chain id.
- A gateway could redirect the TypeScript SDK to any server, and any site could show the pages in a frame.
- The guide taught its readers to use an address unchecked. It now deploys through the registry and calls `verifyApp`, as the Rust test of Tally does.
- A stranger's genuine payroll can hire a victim. It learns nothing of another firm, and the pages now show whose payroll it is.

**Why the first audit missed them.** It always deployed the network and the application itself, honestly, and then attacked them from outside.
The threat model called the network file trusted and the deployer powerless, and nobody asked who writes that file. Its adversaries attacked
contracts and nodes, and none of them chose the address that an honest client was given.
