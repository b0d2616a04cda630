# The benchmark on the new payroll

2027-01-08

**The problem.** New firms get [the rebuilt payroll](rebuilding-payroll.md), but the benchmark still paid through the first release's contract. So the whole payday would have measured a program that nobody is given any more.

## How much of the client to use

| Option | Verdict |
|---|---|
| Run `Employer::pay` for each firm | It sends batches of 32 as fast as it can, and proves its inputs only once it has read the final state. A scenario sets the size and the time of each batch, and allows proving ahead. |
| Build the calls in the benchmark | A second copy of the bindings, the Merkle tree and the gas formulas, which would drift. |
| **Use the client's pure parts for paying, and all of it for funding** | Chosen. `Step`, `Approval`, `Claim` and `bindings` became public. Funding is a closed loop anyway, so it is `Employer::fund` itself, on a host that records inputs, requests and gas. |

## What the new contract changed

| Found | Cure |
|---|---|
| The contract numbers runs as they arrive. After a drop a firm's second run can arrive first, and readers in other shards see only the event. | A payment's note has the schedule's number. It is empty in a first run, which is all that the large scenarios have. Going by the worker's count of payments would have swapped two waits. |
| A funding in the middle of a run cuts it in two, and any payment voids a proof. | An employer funds only when all runs that it has begun are final. A proof that the next run overtakes is paid for, and made again. |
| One approval covers all of a run's ciphertexts, and `payday-full`'s largest firm has 73,528 workers. My first window counted it as at most 65,536 bonuses, and had room for nothing beside it. A model of the provers put that run 91 s late with four spare cores, and 192 s with two. | The window is 65,536 and the largest run. The model then has no late run in eight seeds of `payday-quarter`, `payday-full` and `national`, with two spare cores. |
| A funding's check goes through the ledger, so the gas meter now searches every block. It would have downloaded all other shards' pay transactions, some 4 GB. | The indexer tells it which transactions called a firm. |
| `veilpay payslip` sees only final payments. | A cold reader starts at finality, and no longer at inclusion. Its checks are now part of its wait. |
| The host's retries took an `AsyncFn`, and the compiler could then not show that any caller is `Send`. | They take a closure that returns a future. |
| An input is bound to its worker, so `soak` cannot use one salary for 500. | It proves each, and a worker has 28 operations. |

A worker's balance no longer holds advances, and the reference model follows. It also checks each bonus, and each treasury after its funding.

## Before and after

One run each, of the development profile, on six cores of a machine with a load of 60 to 100. So the gas and the counts are exact, and the times are rough. The pad waits.
`payday-wide` was cut down to 40 firms, 1,187 workers and 40 s, which keeps its mean firm.

| `payday-wide`, cut down | Old contract | New |
|---|---|---|
| **Gas a payment**, against 420,000 | 427,156 | **335,341**, of which funding 20,072 |
| Gas a hire, without a name | not measured | 223,605 |
| Gas to create a firm and make its deposit | not measured | 949,060 |
| Operations | 32,049 | 32,569 |
| Payslip p99 | 7.10 s | 7.09 s |
| Cold payslip, the slowest | 7.09 s | 7.64 s |
| Totals p99 | 7.11 s | 7.06 s |
| Funded p99 | | 28.1 s |
| Drain | 8.3 s | 14.4 s |
| Asks a request | 13.3 | 13.7 |

- A run is funded after four waits for finality in turn: its own, the request's, that of the check's decryption, and the confirmation's.
- The drain grows by one such wait, since a funding's 13 operations come only after its run is final. A large firm must also have its treasury computed first.
- A funding takes 596,000 gas, with the request for its check. So small firms pay more: `payday-small`, with 7 workers a firm and batches of 4, takes 519,619 a payment. It held its limits with a pad that waits: payslip 7.02 s, totals 7.03 s, drain 14.2 s.

| | Old contract | New |
|---|---|---|
| Setting up 60,000 workers at 120 firms and proving their bonuses, with a committee of one on the same six cores | 69 s | 51 s |
| The ledger's processor time for that | 19.4 s | 19.2 s |
| The benchmark's memory | 567 MB | 855 MB |
| `ledger-bench`, 10,000 payments at 735 firms: gas a payment, without funding | 440,550 | 336,422 |
| The same: the ledger's processor time a payment | 654 us | 769 us |

Set-up makes the same proofs as before, and I take the difference in its time for the machine's noise. It was not run at full size. A shard holds at most 131,072 salaries, or one firm's, until their approval is sent.

## What it leaves out

- **Names.** Each would add two inputs of eight limbs to a hire, and so at least treble the proofs of set-up.
- **Hints.** A run is approved before the one before it is paid, so its workers' sums are not known yet. Second runs therefore cost more gas than a clerk's.
- **Itemised payments and reversals,** which no scenario has.
