# Payroll in the browser

2027-01-08

## The problem

On the pages of `b170554`, paying 2,000 workers took 180 s and 134 wallet approvals. Raises, dismissals and deposits were not there at all. Every rule was written in Rust and again in TypeScript, 2,325 lines of it, so each bug was fixed twice.

## Where the rules run

| Option | For | Against |
|---|---|---|
| Port the new client to TypeScript | No download | A third copy of the rules. |
| State machines in Rust, driven from TypeScript | No async in the module | The old client had 311 `.await`s to turn inside out. |
| **The async Rust client over a host, as WebAssembly** | One copy. The page has only markup and plumbing. | The module has 2.3 MB, and a worker loads it too. |

The first two were not built.

## Who sends

A wallet asks for each transaction, so 63 batches cannot come from it. The contract takes one signature for all steps, and lets anyone send them.

| Option | Why not |
|---|---|
| A relayer on the network | It needs somebody to pay strangers' gas, and a limit on them. |
| A random key for each tab | Its gas is lost with the tab, unless the key is stored. |
| **The reader key, which is derived at sign-in** | Chosen. Any browser finds its gas again, and the contract lets it do the chores that need no approval. |

Two tabs of one employer share its nonce. One of them then gets an unknown outcome, and nothing is done twice.

The first sender waited for each transaction's receipt, with at most 64 not final. That is three calls a transaction each half second, and a transaction that the ledger forgot stopped the run for a minute and then failed it.
It now watches the nonce at the head and at the final block, counts only those in no block against the 64, and sends them again after five idle seconds.

## Closing the tab

Keeping the signed steps in the browser would let a new tab go on without the file. But it would break "nothing is stored", and would not help in another browser. Choosing the file again costs one more approval, and only encrypts the rest.
So nothing is kept, and the totals list who still lacks pay.

## What the old pages' tests found in the new ones

The first version passed its own story. Reading each old test against it showed five lessons that it had lost. Each now has a test in `apps/web/test/new-firm-*.test.ts` or `stale.test.ts`.

- A salary that was raised after the review was paid unseen, since preparing read the terms anew. The command line had the same bug.
- A refusal was believed from a gas estimate, which may rest on a block that is then dropped.
- A worker who declined the settlement of an advance was told just that, though anyone can still settle it.
- A worker who was unsure of an advance from the command line could draw a second without a question.
- After a move, a revocation left the outsider its grants in the old firm.

A sixth is new. The reader follows from a signature, so a wallet that signs differently each time would create a firm whose names and figures nobody can open again. The page has it sign twice first.

## The old pages only read

Once new firms were the default, the pages' own copy of the rules went: planning, reviewing and sending a run, hiring, advances, grants and the hunt for rejected inputs. A firm of the first release still opens its payslips, totals, treasury, debts and disclosures, and can revoke a grant. Its changes are on the command line, whose tests hold those rules.

The tests are in `apps/web/test`. `story`, `keys`, `faults` and `guards` stand for `new-firm.test.ts` and its three siblings. Tests that only read an old firm stayed, and the command line now sets them up.

| Deleted | Counterpart, or why there can be none |
|---|---|
| `periods`, `abandoned-monthly-file`, and three of `mistakes`: fingerprints, rests, abandoning and confirming | A new firm has no such things: its contract pays a worker once for a day. `story`: not paid twice, other amounts, overlapping days. `faults`: the closed tab, and another clerk. "Totals of a part of a run" moved to `first-release`. |
| `periods` and `later-runs`: rejected bonuses, salaries and carries, by a wallet that alters a call | The approval's hash covers every input, and the wallet no longer sends them. An input for the wrong sender or width reverts. A faulty prover in the page itself has no test. |
| `later-runs`: a rejected advance | `guards`: a proof that is spoiled on its way. |
| `periods`, `not-final`, `meanwhile`, `stale`: acting on what is not final | The client reads only the final block. `stale`: a refusal is believed only from a final block. A review first waits for what the reader has sent. |
| `periods`, `large-files`: a block's state is gone before all records are read | The host makes at most 64 calls at one block. `faults`: 50,000 staff. |
| `review`, the limits of `mistakes`, the bad file of `first-run`, the workbook of `everyday` | `guards`: a pay file, a hire file. `story`: a file is refused by its lines. |
| `review`: a raise while the review lies open, and two stops | `faults`, under the same names. |
| `meanwhile`, the rates of `mistakes`, the dismissal of `everyday` | Any change of staff or rates voids an approval. `guards`: another file hires, and a dismissal, while the wallet holds it. A file whose terms differ from a worker's is now refused. |
| `first-run`: hiring on other threads, an interrupted run | `story`: hiring. `faults`: the closed tab. |
| `settled-by-another`, the lost reply of `workers` | `guards`: four wallets. If a stranger settles an advance that was declined, the page says that anyone can settle it, and finds it done at the next press. |
| `referenced-advance`, "Take another", random signatures, the repeats of `long-waits` | `guards`: asked before another is drawn, and a wallet that signs at random. A request is sent only for the version of the credit that the worker was shown, so no earlier key is searched for. **An advance that a pay has repaid brings no question:** asking turned down every month's advance at first. |
| `no-credit` | `guards`: a pay too small for a debt. A salary below the limit is refused when the advance is asked for, and not before. |
| `workers`: over the limit; `everyday`: no gas; `later-runs`: the quota; `false-answers`: the sample's auditor | `story` and `guards`. |
| `everyday`: a slow clerk with MetaMask; `large-blocks` | `sample`; `large-blocks` on a new firm. |
| `links`: a headroom that is not the firm's own | The old page no longer opens a headroom. A new firm's comes from code that the network has released, and is not checked again. |
| `units`, `statements`: keys, fingerprints and files as on the command line | There is one implementation. `story` has each client read what the other paid. |

### An independent check of that table

A review that had not written the change read each deleted or changed test against its counterpart, and then ran the change, which nobody had. The table was right about fingerprints, rests, abandoning, rejected inputs, files and the tests that only moved. It was too generous in these rows, which now have tests. Those without a file's name are in `meanwhile.test.ts`.

| The old test held | The claimed counterpart | Found |
|---|---|---|
| An advance is drawn | `guards`, which had never run | **No advance could be drawn on the page.** The credit's version came as a hexadecimal text, and never equalled the request's number. |
| A review waits until a dismissal, a hire or a run is final | "Reads only the final block", with no test | **Lost.** By reading, that is the cause and not the cure: a worker whom another clerk had just dismissed counted as hired, and a reversed one as paid. A review now waits while the firm's summary at the head differs from the final one. |
| A receipt of an abandoned fork is read again | None | **Lost.** A reversal failed on one. The host now holds a receipt against the final hash. |
| The page asks before it repeats an advance that a pay has repaid | Given up on purpose | Restored. It costs one question a month, and somebody who is unsure of an advance over a payday would otherwise draw two. |
| A hire file lies open during a dismissal or a change of rates; a hire leaves the present staff alone | Tests of other changes | Held. |
| "Final" is said only of a final block; headroom returns only with a final pay | A unit test of the receipt | Held. |
| Pruned and damaged logs are done without, "slow down" is not, and no range of blocks is searched | None | Held. |
| The wallet changes its account during a run | None | Held: an approval that another key signs pays nobody. |
| A block's state is gone after 150 reads | 50,000 staff, on a ledger that kept it | Held, with that ledger in `faults`. |
| Nothing is offered under a limit above the salary | None | Held. Both clients refuse to set such terms, so the test alters the ledger's answer. |
| A rejected proof of an advance | A changed digit, which now only fails the input's tag | Held, once the test in `guards` gave the input a new tag. |

Two more were lost, and were restored later. A faulty prover in the page had its input counted as zero, so the SDK now verifies each input that it makes, as the command line does. And a headroom that a lying ledger had swapped was opened, so the client now first checks that the firm granted it.

The pages also took a proxy from an upgraded network's founding registry for a firm, which the command line refuses. `genuine.test.ts` holds that now.

## An advance without gas

The contract relays a worker's signed calls, and the command line had `--payer`, but the page only said whom to ask for gas.

| Option | Why not |
|---|---|
| A code that the worker gives to anybody with gas | A first advance is four transactions, each made from the result of the last, so the client would have to be split in two. Not built. |
| Another account of the same wallet | Built first, and last in `793fc71d`. A worker who has no gas seldom has a second account that does. |
| The employer sends each worker some gas | 21,000 gas and a gift for each worker, few of whom draw. Not built. |
| Gateways relay | They would have to know payroll, and spend the gas that reads depend on. Not built. |
| The firm refunds whoever relays | The fairest, but the firm would have to hold the ledger's coin, and somebody must still run a server. Not built. |
| **The registrar's process relays** | Chosen. The pages already know its address, and its quotas already say which firms are welcome. |

Three ways to drain it shaped its rules. `confirmCover` succeeds any number of times, so it settles only what it has itself requested, once. Copies of a signed call all pass a simulation until one is in a block, so a worker has one call on its way at a time. And a worker can recover to new addresses without end, so the budget goes by the address that was hired.
The page does not believe the relayer: it holds the transaction that is named against the call that it posted.

## Three months from the clerk's guide

A model that had not built the pages wrote 70 steps from `docs/employers.md` and the pages that it links, ran them in Chromium, and read what each card then said. It had read the pages' source before, so it was no true newcomer.
The firm had three salaried workers, an hourly one and a late hire. The mistakes were a limit above the salary, a short treasury, a reused reference, a bonus with a zero too many, a line that did not add up, a raise dropped on "Hire", last month's period, somebody left out, a forgotten bonus, overpaid hours, a dismissal before the final pay, and a new year while pay was due.

Each was refused or could be corrected. The five workers' gross pay for the year and the treasury of $11,015.08 equalled the sums of the files. The clerk stumbled on these:

| Stumble | Now |
|---|---|
| The reference stays in its box, and the review did not say that a file was off-cycle. Next month's salaries could have gone unpaid. | The review says so. |
| So does the period. February's file under January's period had "0 workers still to do", and a green button. | The review says that nobody will be paid, and why. |
| Reviews named people only by their addresses. | They give the name too. |
| A closed debt stayed listed as owed, since closing changes no version. | The list is read again. |
| A review's "Gross pay" included reimbursements, and differed from the totals'. | Its label says so. |
| Any refusal unfolded up to 15 menus of columns. | They unfold when a column or a sheet is missing. |
| A bad reference was called a period's name, and the exported staff was to be dropped "here". | Reworded. |
| The guide did not say that the file to fill in lists hourly staff, how to pay part of a month, or what to do after an early dismissal. | It does. |

Still awkward: a firm with hourly staff ticks "left out" for its first file of each month, and the totals are by run, not by period.

## Moving tokens from a page that stores nothing

A movement happens once for each reference, and the page has nowhere to keep one.

| Option | Why not |
|---|---|
| The user types one, as on the command line | Somebody who is unsure types a new one, and pays twice. Its hash is public too. Not built. |
| A random one for each press | It is lost with the tab, while anyone can still finalize its spend. Not built. |
| **`page-1`, `page-2`, …: the first that was unused when the balance was shown** | Chosen. Finding it takes about 2 log n calls. Two tabs, or a press after a reload, then compete for one reference. |

## Timing a large run

These are single runs of the test behind `make bench-pages`, with four operators and four key nodes. They shared the browser's eight cores, on a machine that was busy with other work. Every payslip was checked.

| Workers | Review | Checks | Encrypting | Sending, until final | In all | Prompts | 2,000 raises |
|---|---|---|---|---|---|---|---|
| 2,000, before inputs were verified | 5.9 s | 1.8 | 10.3 | 11.2 | 29.2 | 1 | 26.9 |
| 2,000 | 4.9 | 1.4 | 9.6 | 9.4 | 25.3 | 1 | 21.9 |
| 20,000 | 52 | 17 | 101 | 37 | 207 | 1 | 41.9 |

Each goal was met, so nothing was made faster. The load hides what verifying an input costs. The first three phases grow with the workers, and 20,000 stay under ten times 2,000 only because finality is waited for once.
Hiring 2,000 by name is the slowest job, at 65 to 133 s, since each name adds two inputs for its secret. It has no goal.
