# An account, a permit and a table's row

10 January 2027, against `45467612`.

## The problem

Three redesigns meet in every node and client: accounts, a second Executor that runs one program on a table, and a read path in which only gateways wait.
A table grants to an account, a permit reads for an account, and a row is what both a vote and a read carry. Built one after another, each would have changed the bytes of the one before.
So their formats were fixed first, as pure functions, with nothing that uses them yet.

| Format | Rust | Solidity | Vectors |
|---|---|---|---|
| An account's entry | `crates/protocol/src/account.rs` | `lib/Entries.sol` | `vectors/accounts.json` |
| A permit | `permit.rs` | None: requests on the ledger keep their signatures | The same |
| A table and its rows | `table.rs` | `lib/Tables.sol` | `vectors/tables.json` |

`sdk/test/formats.test.ts` makes the vectors with viem alone, and states each verdict by hand. All three were written from one design, so they show agreement, and not that the design is sound.

## An account

An entry is a controller, a spare and at most 16 readers. A reader has a key, an app, an expiry and the restore mark under which it was named.

| Question | Chosen | Rejected |
|---|---|---|
| What a key node keeps | The entry's hash. A reader shows the entry. Fifteen million accounts are 0.8 GB of addresses and hashes, before the map's own overhead (computed). | The entries: 1.6 GB with one reader each, and 15 GB if all were full (computed), so strangers could choose a node's memory. |
| What a change publishes | The whole entry | An event for each field. Every follower would repeat the contract's logic, and one lost event would never heal. |
| How a removal waits its 40 blocks | **An entry allows reads until 40 blocks after it was replaced.** | A block of removal in each reader. That was the first draft. A former controller had to be entered as a removed reader, so a thief who filled the list could have blocked a takeover. And key nodes a block apart held different hashes, so no one entry would have satisfied nine. |
| After a restore | A reader counts only under its own mark. | One mark for the entry: naming one reader again would have woken a removed one. |

The 40 blocks hold for reading only. Money goes by the present controller.
A restore can also lose a takeover, and so bring back a former controller, as it does today.

## A permit

`ReadPermit(account, sessionKey, app, expiresAt)`, signed under EIP-712 by a plain key.

- It has no start. It counts in the last hour before its expiry, which bounds it just as well with one field less. A client should ask for a few minutes under the hour, so that clocks may differ.
- Its domain names `Committees`. `Decryption`, which today's requests name, will be replaced along with the Executor.
- A node may keep the recovered signer for a session, but asks the entry again at each read.

## A row

A handle is the table's id (23 bytes), the row, the step, the width with its top bit set, and the bound. The id hashes a header that holds the rule of grants, and a Merkle root of the rows' accounts.
A prototype with this layout took 53,000 gas for a payment in a batch of 50, against 352,000, and 496 bytes against 2,469. Deriving handles in place of hashing them saved 15,000 gas and 721 bytes of that, and grants by rule 34,000 gas.
The price is that a collision costs 2^92, where it cost 2^100.

It departs from that prototype in four ways. None was measured.

| Here | The prototype | Why |
|---|---|---|
| The byte is the step. | It was a place in a list of kept results, or 32 plus the step. | A value has one name, which needs no list to read. It may cost a table one more slot: 440 gas a payment for 50 workers, 4,400 for five (computed). |
| Steps that run once are row 255, which is nobody's. | They ran in the last row. | There, one wrong bit in a mask gave the last worker the run's totals. Now the employer's totals are a row like any other, with one vote. |
| A leaf hashes a tag, the row, the account and a note. | It was the row and the address, unhashed. | The note is room for a bureau's sealed lines, and the tag keeps a branch from passing as a leaf. |
| The header has a public label. | | Room for the pay date and period, so a reader gets them with its grant, and proved. |

A vote for a row names the id and the row with a width of zero, so it fits today's `Vote` and is never a value's handle. It covers all of the row that is kept, or that anybody may read.

Since the id holds the rule, a value's checkpoint also proves its grant. So an old value needs no call to the ledger, but for the account.

## What a review changed

An independent review of `afcf1726` found no byte on which the languages disagreed, and six faults of design.

| Found | Now |
|---|---|
| In its 40 blocks, an ousted key could read the secret that was renewed to shut it out. | A replaced entry reads only what was granted before it was replaced. |
| A step that is only a later table's operand had no vote. | The header has a mask of kept steps, which a row's vote covers. |
| A table has one reader for ever, but a firm changes hands. | That reader is the firm's own account. |
| A test for zero must be blinded, or it publishes the value. | Open |
| A permit can be signed today for any later hour. | Open. Naming a recent block would stop that, at the price of a round trip before the wallet's prompt. |
| A spare guards against loss and not theft, and a restore can wake one that was removed. | Open. A spare that slept after a restore could never be named again by somebody whose key is lost. |

## Left to those who build on it

- The bytes of a table's program, operands and batch proof. The header has only their hash.
- A payroll's label, and how it seals and pads a note. A note's length is public.
- How a session's key is agreed with a key node. The node's half must be neither its share nor its dealing key.
- A table's handles share 23 bytes, so nothing may spread work by a handle's first bytes, as the key nodes' fetcher does.
- `Handle::limbs` does not yet strip the top bit, so today's nodes refuse a table's handles.
