# The contracts

2027-01-04. **Its gas and access list are superseded by [programs-and-grants](programs-and-grants.md).**

This is the first design. [Programs and grants](programs-and-grants.md) has today's gas and access list.

## Gas

Whole transactions, calldata included, measured by forge with each call isolated (solc 0.8.39, 10,000 optimizer runs).
Inputs were 1,184 bytes of filler; a real one of four limbs has 992.

| Transaction | Gas | For each worker |
|---|---|---|
| Pay 200 workers, a later time | 175.8 M | 879,000 |
| Pay 200 workers, their first time | 204.1 M | 1,021,000 |
| Pay 20 workers, a later time / their first | 17.8 M / 20.7 M | 892,000 / 1,033,000 |
| Pay one worker, a later time / the first | 1.47 M / 1.62 M | |
| Hire 200 with no credit / 20 with a limit | 33.5 M / 6.1 M | 168,000 / 307,000 |
| Fund | 135,000 | |
| Request an advance / settle it on 9 signatures | 268,000 / 307,000 | |
| Grant an auditor a run / revoke that | 436,000 / 113,000 | |

[Normalized disclosures](limb-sums.md) and [debts](second-review.md) have since changed some of these. With inputs of 992 bytes, granting an auditor
a run takes 1.35 M and settling an advance up to 382,000. A worker's first pay of a new year takes 80,000 more than a later one.
Dismissing a worker with a debt takes 135,000, and hiring one again 437,000.

The design expected 704,000 for a payment. Ours is a quarter more. A payment makes 22 lasting grants, each a new storage slot at
22,100 gas, which is 486,000 before any operation: 14 so that the worker can read the whole payslip and year to date, and 8 so that
the contract can go on adding to those sums. Run totals are granted once for each batch, since sums inside a transaction need only
transient rights.

| Tried on the batch of 200 | Gas | Kept |
|---|---|---|
| 10,000 optimizer runs | 175.8 M | yes |
| 200 optimizer runs | 176.9 M | no |
| `via_ir` | 170.1 M | no: 3% less gas, for a build and test of 26 s instead of 10 s |

Not tried: one slot for each handle, holding a number for the contract beside its first reader. It would save 8 of the 22 slots, but
needs a register of contracts and a second path through the access list. It is the next thing to try if the ledger's memory runs out.

## The access list

Grants belong to their grantors, which suggests one slot for each (handle, account, grantor) and another to count them. That would be
44 slots a payment. Instead the first grantor is packed into the slot that holds the counts. The catch is a grantor with a later grant
who then takes a vacated first place, and so holds two. The first place is therefore given out only when there are no grants at all.
A fuzz test holds this against the plain three-key table.

Transient rights never count for decryption, and events are emitted exactly when a lasting right changes. So a checker can rebuild the
list from events alone.

The employer never names a handle. `revoke(handles, account)` would have been the obvious interface for auditors, but the payroll is
also the grantor of each worker's payslip and of its own rights. The contract keeps the list of what it disclosed to each outsider.

## Handles that collide

Equal operations have equal handles. With one zero, a first payment's balance, year-to-date net and run total are all `0 + net`: one
handle, and a payment of 20 operations instead of 27. The constructor makes four zeros by negating in a row, and each kind of sum starts
from its own.

## Paying twice

A worker's record could hold the last run that it was paid in. But a dropped batch of run 1 may come back after run 2 has begun, and then
"paid" has no exact answer. Each worker has a bit for each run instead, which is one slot for 256 runs. Those already paid are skipped
rather than reverted, so that a batch which overlaps an earlier one still pays the rest. The client believes only finalized state when it
resumes: a payment that it saw in the newest block may yet be dropped, with nobody left to resend it.

## Advances

The design has a draw name the counter of its headroom. That is not enough across a reorganization: a new limit and a repayment can swap
places, or one can be dropped, and the same count then stands for another headroom. The draw would publish the difference. So a draw names
the handle as well. The handle alone is not enough either, since a pay brings back the very handle of the limit.

Each advance adds 14,025 to the bound of the worker's next net pay, and that flows into the run's total. Unchecked, that is a way for a
worker to block a batch. With at most 256 advances between two pays the worst net has a bound of 4.2 million, and a run holds a million such.
For the same reason an advance does not touch the treasury; the pay that repays it does.
The debt has since become the limit less the remainder, whose bound does not grow, so the cap now guards only the worker's balance.

## What went wrong

- forge takes an existing `artifacts/` folder for Hardhat's and builds into it. `out` is now set by hand.
- alloy's `sol!` cannot read an ABI whose value type is used by structs of base contracts, so the artifacts say `bytes32` for `eint`.
- The solc shim broke when a `package.json` with `"type": "module"` appeared above it.

## Can the tests fail?

Seven bugs were planted, one at a time, and each failed at least one of the 71 tests: a vacated first place given out early, a handle that
omits the calling contract, a signer counted twice, two sums from one zero, a missing `allowThis`, a stale advance that settles, and no
expiry. The applications' tests run each call as its own transaction, since otherwise transient rights would hide a missing `allowThis`.
