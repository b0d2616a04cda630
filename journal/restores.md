# What a restore must void, and what it must bring back

A restore gives up final blocks. Independent tests showed four harms that the floor for nonces did not cover: signatures were used again, revoked grants came back, a change that had been called off was carried out, and the network's key could be gone.
None of the options below was measured, since they differ in what they guarantee and not in speed.

## The mark

Contracts must see a restore, no stranger may fake it, and the executor cannot change. The ledger already kept the floor in the storage of an address that nobody holds. It now puts eight bytes of code there, which return it.
Added to a counter that signers read anyway, it changes no client. A new chain id or a new EIP-712 domain would have changed every client, and the first also every handle.

## Grants

| Option | Verdict |
|---|---|
| Key nodes refuse grants from before the mark | They keep no index of revocable grants, a grant that is given again emits no event, and a gateway would wait where it should deny. |
| Each app checks the mark | Reads never pass through the app, and the first release's firms cannot change. |
| The ledger edits the executor's storage | Rights would change without an event, on which every checker rests. |
| **The ledger calls `revoke` in each grantor's name** | Chosen. Nodes, clients and apps need no change. Only code that is the executor's byte for byte is called, or a stranger could emit a grant in any name. |

The first version revoked every grant to a key. Writing the drill showed that its calculator, like `Tally`, can never grant again, so the fix would have made its values unreadable for good. An app keeps its grants if its code has the selector of a grant,
lacks that of `revoke`, and has no `DELEGATECALL`. That misses an app which revokes only by forwarding calls that it is handed. A contract's right to compute also stays: the value may be money that it alone holds.

## The key

| Option | Verdict |
|---|---|
| `restore` refuses a backup from before a change | It cannot know of the change, and that backup may be the only one. |
| Key nodes keep their shares on disk | That breaks R13, and the contract would still seat those who left. |
| Whoever restores hands in a key node's copy of the contract's state | One lying key node could seat its own committee, and take all tokens. |
| The holders prove that they have the key | It needs the curve in Solidity and threshold signatures, and nine who ever sat could then take the seats. |
| **Both committees sign each ceremony, and any key node sends that** | Chosen. It trusts nobody new, and needs no step from a person. |

The signatures have a call of their own. As a part of `deal` and `confirm`, four liars could have filled the quorum without signing. New members sign only once it is final that they sit, so a change that was called off has no proof.

## A backup from before the release

Its `Committees` has no `reseat`, and code may change only with a threshold's approvals.

| Option | Verdict |
|---|---|
| `restore` releases its own code | Whoever restores would choose the code, which can take every token. |
| The lost `approve` transactions are let past the floor for nonces | They name a serial and an address of code, which hold only if nothing else was lost. Reads would also wait two days for the delay. |
| No leaver destroys its keys while such a backup exists | Nobody knows which backups exist, and kept keys are a risk for ever. |
| The ledger releases the code that a quorum has signed | It would release one contract's code without the others', which nobody approved. |
| **The ledger runs one `reseat` in the code that a quorum has signed** | Chosen. It does so only after a restore, only at a proxy that runs the code of 0.2.0, and only if that code accepts the signatures. It is the ledger's one departure from Ethereum's rules for a signed transaction. |

## An old folder

[Witnesses](witnesses.md) have replaced all that this section chose. 45467612 has its code.

| Option | Verdict |
|---|---|
| Note the inode of the log, and refuse a copy | It also refuses every move to another disk, and misses a snapshot of the file system. |
| Note the log's salt and length outside the folder | Built first. A start on an empty folder erased the note, and a restored folder could be shorter than it. |
| **Note the chain's mark and newest block outside the folder** | Chosen. It does not help on another machine. |
| Refuse a folder of which the machine has no note | It refuses every move, and every restart of a container. People would learn to override it. |
| Wait on such a folder until a certificate or a person vouches for it | Built, and taken out. A node that is as old as the copy vouches for it, and a person's word inside the folder was copied with it. |
| A threshold of key nodes vouches | They can all be as old as the copy, or cut off since then. Only a finality that waits for them would rule that out, and the ledger would then stop with five of them. |
| **Refuse such a folder until a person vouches for it, by a file outside it** | Chosen. The file's name is good for one folder in one place, so it is no override that can be left on. A container must keep its `--state-dir`. |
| Wait at every start, and keep no note | One mechanism for every case. But a ledger could not come back from a power cut by itself. |
| Other nodes tell the ledger what was final | The ledger knows no members, and a stranger's word would stop it. |
| **Other nodes show the ledger its own certificate** | Chosen too. It does not replace the note, which also works when the other nodes were taken back with the ledger, or are down. |
| A backup gets its source's salt | Anyone can make a backup, and could then halt the source. |
| An unsigned claim of a restore only makes a start wait | A stranger could make every restart need a person. |
| **Key nodes sign which restore they have gone on with** | Chosen for a folder from before a restore, which can check no later certificate. Anyone can found a network, so it heeds only its owner's. That cannot replace certificates, which any one node can show, with or without a network. |
| Of two restores, the higher mark is the later | Built, and wrong twice: a trial has a higher mark than the live chain, and a restore of a restore has one from the future. |
| **A chain was given up if key nodes joined another while it stood still** | Chosen. A trial during a standstill looks the same, so a person can take that verdict back. |

A certificate is a keyed hash. Its key is the log's salt, which every copy of a folder has and no client sees, or the replicas' secret. So existing folders need no new file.
An old copy gives certificates too until it is stopped, and a stranger could have kept one to stop the true chain. So of two blocks at one height, only the earlier stops the later.
The first version named only the newest block, and a copy that had got further than the true chain [stopped that](bugs/old-copy-halts-the-true-ledger.md). A certificate now also names a block of each of the last 16 starts, where chains part. Ancestors at growing distances were dropped on paper: they miss a short true chain once the copy has run for long.

