# Rebuilding payroll

2027-01-08

## The problem

Tried as a payroll professional would, with 2,000 workers, the arithmetic of `b170554` was exact, but no firm could run one month on it. It pays only a salary and a bonus at four firm-wide rates.
A wrong bonus cannot be taken back. Paying in the browser took 180 s and 134 wallet approvals. The contract had 11 bytes of room. A payday had three identities (a number, a file's fingerprint and a name),
18 errors and five overriding flags, and every rule was written in Rust and again in TypeScript. A first payment took 423,000 to 430,000 gas, against a limit of 420,000.

## The contract

It is in `contracts/src/payroll/`, and `Firm.sol` lists its parts. A firm is a `Proxy`. Its code is five modules of 13 to 18 KB, each of which passes unknown calls to the next. Only `State.sol` declares storage.

| Idea | What it replaces |
|---|---|
| **One approval.** The officers sign the Merkle root of some steps, with the version of the terms and an expiry. Anyone sends each step once, in any order. An approval's own steps do not void it, and any other change does. There is no other way to change a firm. | `onlyEmployer`, `checkedVersion`, `checkedNetRate`, `rehireUpTo`, `checkedRun` and a prompt for each batch. A second approver, ERC-1271 and an employer without gas follow from it. |
| **A period is days.** A worker has a span of paid days, and a bitmap of the holes in it. Somebody who has all of a period's days is skipped, and somebody who has some is refused. Off-cycle pay has a reference instead. | Fingerprints, names, unfinished and abandoned runs, and the five flags. |
| **Due, then paid.** A run is due until the firm proves that its treasury is not negative. Until then a payment is reversed by running its recipe with subtractions. A funded run takes no more, so a period may have several runs. | Nothing could be taken back. The proof's input also becomes the treasury, so its bound starts afresh. |
| **Inputs are bound to their purpose** (`Bindings.sol`), and not to a sender. | Once anyone may send, a caller who named the sender could replay a worker's draw as a bonus, and read it in the totals. |
| **Names** are sealed by the client. The network holds only the secrets, as inputs: the firm's for its reader, and each worker's for that worker. | A worker has no public key that an employer could seal to. Names as inputs would take four inputs each, and 50,000 decryptions to search. |
| **A worker keeps its address as its id.** Recovery changes its owner and its reader. An old payslip is granted again by running its inputs once more. | Moving the record would break pending batches, and the binding of old inputs. |

### Where a worker's sums live

Eight stored sums took 177,000 gas of a first payment. A prototype with funding and two programs took 457,000 before any approval.

| Option | First payment | Later | Why not |
|---|---|---|---|
| Store the eight sums | 457,000 (prototype) | 292,000 | Over the limit. |
| Show them in calldata, from the last `Paid` event | 236,000 (prototype of the old contract) | 199,000 | A ledger that prunes its logs would stop the firm for good. |
| Store them as a contract's code | about 366,000 (estimate) | 341,000 | Dearer for all but the first payment, and over the limit once funded. |
| Store them at the second payment | | | It only moves the cost out of the benchmark. |
| **Store one slot for each payment, from which the handles follow** | **324,000** | **288,000** | Chosen. |

A handle is a hash of its operation, so the bonus's handle, the run and the salary's number give a whole payslip. `Replay.sol` works the sums out again from a year's entries.
A caller may pass the sums as a hint, which the Executor's kept list checks. A wrong hint costs gas and nothing else. The entry also says which run paid a worker, and authenticates a reversal.
An itemised payment or a reversal stores the sums, since they do not follow from one slot.

The guess was that replaying takes 12,000 gas an entry. It takes 28,000, so clients take hints from the logs, and ask `sumsOf` only if those are gone.

### Gas

`forge test --mc FirmCostsTest -vv` gives these. The firm has 30 workers in batches of 25 and 5, which is the mean of `payday-wide`. Calldata, the approval and opening the run are included. [The benchmark](the-benchmark-on-the-new-payroll.md) has since measured it too.

| For each worker | Gas |
|---|---|
| A first payment | 324,000 |
| The same with the run's funding, which takes 494,000 | **341,000** |
| A later payment (253,000 in `b170554`, in a batch of 23) | 288,000 |
| A twelfth, without a hint | 603,000 |
| An itemised payment: the first, and a later one | 991,000 and 715,000 |
| A hire, and one with a limit | 220,000 and 379,000 |
| Requesting an advance, and settling it | 407,000 and 332,000 |
| A reversal | 910,000 |

A later payment is dearer than it was. It pays for the second program, which keeps a worker's sums clear of the whole run's best-effort debt, and for its share of opening the run.

### What failed

- Storing each worker's owner and reader at the hire made it take 282,000 gas. They now default to the worker's address.
- Settling an advance also computed the draw in micro-dollars, ready for a token. That let a worker cost the firm 1,015 core-ms for each pay, above the promised 1,000. A token must compute it as best effort.
- Giving `Veil.fromExternal` a sender made the old contract 280 bytes too large. `bindSender` rewrites a program's code instead.

### The old tests' counterparts

The new tests are in `contracts/test/payroll/`. Their stand-in for the operators counts an input only for the width and sender that it was made for.

| Old file | New file | What has no counterpart, and why |
|---|---|---|
| `Payroll.t.sol` | `Payments`, `Disclosures`, `Approvals` | The firm may now read a bonus, for the register. |
| `PayFiles.t.sol` | `Payments`, `Approvals` | Files, names, run numbers and abandoning are gone. A second file for a period pays only those who are unpaid, and it is the client that names rows which differ. A year can end once all that was sent is funded, even if some staff were never paid. |
| `Terms.t.sol` | `Approvals`, `Debts` | |
| `Advances`, `Attacks`, `Idempotent` | `Credit`, `Corrections` | The balance no longer holds advances. |
| `Debts`, `Covers` | `Debts` | |
| `Disclosures.t.sol` | `Disclosures` | The treasury's bound, which each funding restarts. |
| `Histories.t.sol` | `Corrections`, `Debts` | |
| `Sponsorship`, `Gas` | `Costs` | Not yet ported: the gas of the largest revocation, tax grant and dismissal. |

### Room for money

`deposit` is the only call that takes a number on trust, and a token replaces it. `finalizeFunding` is where payees are credited, from the normalized books of the runs that it funds. The balance sums net pay alone, so `collect` can credit its funded part.
`AdvanceSettled` and `InstalmentsReturned` are the two places where a worker gets money outside a payslip. Limits are not yet set aside from the treasury. The limit of 420,000 leaves 79,000 a payment for all this.

## The switch

`payroll create` and the sample now make new firms. The hidden `--first-release` is for tests of the firms that users still have.
The commands of `b170554`'s README ran as written on a new firm. So did 61 more from its manual, on a firm of each kind, and their exit codes and JSON were compared. Every amount agreed but two:
`balance` no longer holds advances, and `totals --run` covers the run's whole period. The changelog has each difference. The second was not in it, and would have made a script count a run and its rest twice.

The command line lacked three things. `dismiss-file` needs `--yes`, because a hire file reads as a list of leavers too. `name` serves a firm that a script created without one.
`sponsor` matters after a change of keys: the old key could stop paying, and nothing could then name another.

### What an independent review found

| Finding | Outcome |
|---|---|
| An approval's steps run in any order, so a reversal could follow its new pay. | The contract does allow that within one approval: the pay is skipped, and then the old one is reversed. No client made such a job, but `Job::Calls` could hold it, so that is now a single call. In every other job each step is about other workers or runs. Across approvals the reversal's new version voids both an early pay and a late copy of itself (`test_aReversalAndItsNewPayNeverSwapPlaces`). |
| The reader's key alone can fund. | Kept, since asking the officers would cost a further prompt for each run. It pays only what they approved and the treasury covers (`test_aReaderAlonePaysJustWhatWasApprovedAndCovered`). The harm is that a hold ends early, after which a mistake must be recovered from later pay. The threat model says so. **Decide this again once funding moves a token.** |
| A new firm must come from the present app registry. | One from the founding registry believes the founding key nodes for ever. The command line refused it already, and now has a test. The pages did not. |
| No test has a new firm warned of its quota, and then paid. | `clerks/quotas.rs` does. It passed without a change. |

### Under faults

Each run had seed 64460, which was new, and a development build, on eight cores that builds and other tests were using too.

| Run | Commands | Result |
|---|---|---|
| Usual hazards | 3,554 | All 14 checks held. It did not yet replay calls of over 65 KB, such as a first hire. |
| `--further` | 3,408 | **Failed** `founded_in_reorganizations`, twice. |
| `--further --first-release` | 4,840 | All held. |
| `--further`, after the fix below | 3,405 | All held. |

Both failures were advances, refused because "the credit limit is above what the salary leaves", which was false. The check's name misled: no reorganization was needed.
A raise became final while the worker was proving that the old salary covered the limit, so the request met a salary with no proof. The client now proves again if the terms have changed.
A seed does not fix timing, so `a_raise_during_the_proof_for_a_first_advance_does_not_refuse_it` forces that order.

The test changed in two ways. Names may now span two lines, so that doubtful file hides a worker in such a cell. Long calls cannot be an argument of `cast`.
Skipping them was the first answer, which an independent review found less strict, so `raw.py` signs and sends them itself. In the first run after that, 25 replays of a first hire ran, with no effect.
