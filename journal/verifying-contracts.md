# Verifying the contracts, and each firm

2027-01-04

## The problem

An independent review deployed an executor that let its deployer read everything, and every documented check passed. It also wrote a
contract whose `creditOf` returned a worker's salary at another firm, and the client decrypted that salary and sent it back in two parts.
Both have one cause: an address was believed because it answered like the real thing.

The obvious fix, comparing the code at the address, is not enough. A constructor can write any storage (a grant, a committee member, a
worker's limit) and then return the genuine code. `PlantedCopy` in `contracts/lab/Impostors.sol` does it in three lines. What must be
verified is the creation.

## The network's contracts

| Option | Why it lost, or won |
|---|---|
| Code hashes in the network file | The deployer writes that file. |
| Compare the code, and read back the wiring and the members | Blind to planted storage. A mapping cannot be listed, so a planted grant or seat cannot be found. |
| Fetch and check each creation transaction | Needs old transactions, which many ledgers prune. |
| CREATE2 from the well-known deployment proxy | The proxy is not on every ledger, and two networks would share one executor. |
| **CREATE2 from any factory** | Chosen. The address is a hash of the creation code and the arguments, so the check needs no ledger at all. |

The first guess was that the factory would have to be verified too, and then whatever created it. It does not. Whatever the factory's code is,
only that one constructor can put a contract at that address, and no constructor gives its caller anything.

Three things are still asked of the ledger, once for each node or client, in 14 small calls:

- Its chain id.
- The code at each address, since a genesis file or a development node can set code without a constructor. The expected code comes from
  running the constructor in an `eth_call`, which fills in the immutables and needs no second artifact. Storage that a genesis plants stays invisible.
- The block in which the executor was created. This was one more power of the deployer: a late `deployed_at` in the file would have hidden operations from the operators.

The price is that a release accepts only its own contracts, and that the SDK carries their creation code, which is 22 KB.

## Applications

| Option | Why it lost, or won |
|---|---|
| A factory that holds Payroll's code | Payroll is growing towards the size limit, and other applications would gain nothing. |
| Payroll keeps its first arguments, and clients recompute its address | It grows Payroll, since rates and year change later, and every client must carry and hash 19 KB of code. |
| **A registry that runs any constructor, and records the creator and the code's hash** | Chosen. The check is one call, as many as `Firm::open` made before, and never reaches the suspect. The pages carry 32 bytes. |

The registry insists that the first argument is this network's Decryption contract, which settles the wiring. Payroll takes its employer from the
registry and not from an argument, or a stranger could create a genuine firm in a victim's name, with rates of the stranger's choosing. That cost Payroll 158 bytes.
The address covers the whole record, so a record in an unfinalized block is as good as a final one, and creating a firm twice gives the same firm.

A genuine payroll never returns another contract's handle. The headroom is checked against the access list all the same, because it is the one
value that a client decrypts and then hands back. Payslips are not, because Payroll keeps no lasting right on most of their handles, and nothing of them is sent anywhere.

## What stays open

Anyone can create a genuine payroll and hire anyone. No check can tell a worker which employer is the real one, so the pages show the employer's address.
