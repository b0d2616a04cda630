# Money by default

*2027-01-08*

**The problem.** [Payroll could be backed](backing-payroll.md), but only on request, and only from a firm's first day. The README's commands paid nothing that a worker could spend, a worker needed gas to spend, and no benchmark had played a token.
Scripts that follow the first release's README had to keep their results. None of the losing options below was built, except where a commit is named.

## The default

| Option | Verdict |
|---|---|
| `create` reads `VEILPAY_TOKEN`, which `veilpay fund` prints | Old scripts are untouched, but so is everyone who skips that line, and the pages have no such variable. |
| Every network deploys a token | A real network has no business with test dollars, and only its founders know the ERC-20. |
| **The network file may name a token, and `veilpay up` does** | Chosen. It is created while the key is being made. `create` first looks for the firm that the same command made without a token, or a repeat would make a second one. |

That would have broken old scripts in two ways.

- **The treasury's figure.** Limits were taken out of it, so the README's firm would have shown $95,150 where it showed $95,650, with no error. The client could not add them back, since a run's books and an auditor's copy hold the treasury of their time.
  Reserves now have a handle of their own, and a funding proves the difference. When they have changed, one more witness resets their bound. A funding in a firm with limits takes 1,534,000 gas where it took 1,433,000 (`76e0de56`).
- **`fund --restart`** was refused. In the network's own token it now deposits or withdraws the difference. That is not atomic, and the fault test does not play it: its firms name their token themselves.

## A token for a firm that exists

| Question | Options | Chosen |
|---|---|---|
| How | A second move loses the address, and needs two firms added up again | `adoptToken`, in place |
| Earlier pay | Visit every worker; or note the last run without a token, and count a balance from then as collected when it is first met | The second. It costs a payment nothing. |
| Earlier limits | Each needs a reserve | 100 members a call, under one approval |
| Earlier debts | Their repayment would refill a reserve that never paid them, which strands the money. Crediting the treasury would show the advance. | Refuse while anybody owes. A counter takes 5,000 gas for each debt. |

**An independent review minted $2,000 on $1,000 before this landed.** Between two calls it set a limit, funded it, drew it, cut it to zero and held a pay that repaid the debt. The second call set the limit aside again, which freed the debt's reserve, and a reversal brought the debt back.
A call now skips whoever has a reserve. The test is in `Adoption.t.sol`.

## Spending without gas

The token takes signed calls. The question was whom the relayer pays for.

| Option | Verdict |
|---|---|
| Any holder of a token that has a quota | Accounts are free, so one stranger would use up that token's tenth of the day's calls. |
| The firm spends for its worker | The token would have to trust firms with available balances too. |
| **A worker whom a firm with a quota pays in that token** | Chosen. It counts against that worker's 40 calls. Payees need gas. |

The same review found that the command line believed the relayer. One that sent a call and then said 403 got exit code 4 for a change that had landed. One that said 409 had a single command signed and sent 41 times. Once a relayer has seen a call, only a final receipt of that call is now believed, and all else exits 8.

## Under faults

Seed 95107, with `--token --gasless`, first broke `right`, as did an independent review's 94112. The rig was at fault: its model takes every plain balance but an employer's to start at zero, and `veilpay fund` had given each a billion.
The rig now gives dollars only to employers, with the model unchanged, and that review found it as strict. The same seed then kept all 15 checks: 3,156 commands, 163 payments, 60 advances, 59 transfers and 29 withdrawals, through 45 reorganizations and 52 kills. No run plays `use-token`.

A crowded machine showed an older bug. `veilpay payslip` reads one final block, whose state the ledger keeps for eight more, so a slower decryption ended it with exit code 6. It now goes on at a later block.

## The benchmark with a token

One run of `payday-wide`, cut down to 20 firms, 593 workers and 30 s, in an unoptimized build on 16 cores, with a pad that waits. All firms credit the same four payees. There was no violation. The column for books is [an earlier run](the-benchmark-on-the-new-payroll.md) of twice that size.

| | Only books | With a token | Limit |
|---|---|---|---|
| Gas a payment | 335,341 | **370,597** | 420,000 |
| Operations a funding | 13 | 34 | |
| Payslip p99 | 7.09 s | 7.01 s | 7.5 |
| Funded p99 | 28.1 s | 28.0 s | |
| Drain | 14.4 s | **28.7 s** | 20 |

A funding with a token is 0.66 core-seconds at each operator, or 8% of what its mean firm's payments take.
**The drain misses its limit,** and no faster node would help: the payees are credited only once the proof is signed, which is two waits for finality later. Multiplying their shares earlier would leave the token's additions. So `firms.token` is off unless a scenario sets it.

## Files

A script wrote a hire file and two pay files in 195 other ways. None gave other amounts than it held. An unused column of dates such as `01.03.2026` or `1 Mar 2026` was doubted as money, and no longer is.
Amounts with an exponent stay refused, with that reason: a spreadsheet saves `4.20E+03` for 4,200.50.

## Small and large firms

Seconds on the command line, in a release build of `567860a9` on 16 cores, with four operators, four key nodes, no pad and blocks of 200 ms. One run each.

| | 20 workers | 4,000 | The command's own processor time for 4,000 |
|---|---|---|---|
| Hire, with names and limits | 5.6 | 15.3 | 40 |
| Regular pay, funded | 5.8 | 12.8 | 9 |
| Itemised pay, funded | 5.8 | 17.2 | 58 |
| Totals; a search of the staff | 0.1 | 0.2 | 0 |
| A regular register | 0.2 | 1.4 | 1 |
| The staff with their terms | 0.1 | 5.3 | 1 |
| Year-end statements | 1.5 | 23.9 | 5 |
| An itemised register | 0.2 | 26.7 | 2 |
| A grant to a tax authority | 1.5 | 50.3 | 58 |
| Dismissing everyone | 1.4 | 2.2 | 0 |

The four slow ones each open tens of thousands of values, at about 1,400 a second, while the client mostly waits. That is the gateway's `reader_handles_per_s`, 1,000 after a burst of 10,000, which keeps one reader from using up its firm's turns. It was left as it is.

On the page, with the browser alone on eight cores, hiring 2,000 by name takes 45 s, so the earlier 65 to 133 s were mostly the machine's load. Proving takes 23 s of it, for 20 limbs a worker, where a bonus's 4 take 4.5 s.
Only a shorter secret would cut that. With 64 bits for each worker and 64 for all the staff it would take 14 s, but a colleague could then search for another's name and hours. It was left as it is.
