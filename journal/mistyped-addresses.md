# A mistyped address belongs to the key that was meant

**The problem.** An address in small letters has no checksum. With one wrong character it was hired and paid, and nobody could ever spend that money ([pay-to-nobody](bugs/pay-to-nobody.md)). No program can tell it from a right one.

| Option | Why, or why not |
|---|---|
| A Check for each new address without a checksum | Many systems export small letters, as our own `--json` does. A clerk cannot check 40 digits by eye, and would learn to give `--yes`. |
| Refuse one that has no checksum and has sent nothing | Built first, for payees and sends. Our own frozen story and fault rig pipe `keygen --json` into `--to`, so it would have broken sound scripts. It stays only for withdrawals of the ERC-20, which nothing can fetch back. |
| Each worker accepts the hire with its key | Workers have no gas, and a payday would wait for the slowest. |
| The employer may correct an address that has never acted | Reading a payslip takes no transaction. So the employer could take the paid pay of most workers. |
| **A key within two digits of an address may take it over** | Chosen. It asks nobody anything, and reaches money that was lost before. |

Fewer than 2^18 addresses lie within two hexadecimal digits of a given one. Finding a key for one of them takes 2^142 tries, and breaking the curve 2^128. Two digits cover a wrong character and a swapped pair. One that is dropped or doubled gives no address at all.

Whoever picks both addresses needs about 2^71 tries. That gains nothing between two keys of its own. But an employer could aim at its own firm's deposits, past the approver, so nothing is claimed from a contract.

A worker whose address is a contract wallet can take over too. A key gets one turn, so a thief who has it cannot undo a recovery.
