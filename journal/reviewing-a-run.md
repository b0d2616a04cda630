# Reviewing a run before it is sent

2027-01-08

## The problem

Tried as a payroll clerk would, `b170554` paid an hourly worker $0 and said "Paid", paid January three times, and paid a whole salary for a bonus of $250.
Eight bugs had one root: nobody was shown what a run would do. They are [`columns-dropped`](bugs/columns-dropped.md), [`second-salary`](bugs/second-salary.md),
[`month-paid-twice`](bugs/month-paid-twice.md), [`staff-left-out`](bugs/staff-left-out.md), [`wrong-tax-year`](bugs/wrong-tax-year.md),
[`paid-from-nothing`](bugs/paid-from-nothing.md), [`pay-to-nobody`](bugs/pay-to-nobody.md) and [`split-amount`](bugs/split-amount.md). The contract had 11 bytes of room, so the cure is in the clients.

## The design

`apps/payroll-rules` holds the rules as pure functions from a file and some facts to typed findings. The command line gathers the facts in `apps/payroll/src/employer/review.rs`, and the page runs the same crate as WebAssembly.
[The manual](../docs/files.md) lists the findings.

| Question | Chosen | What lost, and why |
|---|---|---|
| Where the rules live | One crate | Rust and TypeScript twins, held together by vectors. The older rules of runs are written so, and each of their bugs was fixed twice. |
| Unused columns | All are listed. One with numbers needs a yes, unless its header is that of an identifier. | A list of money words misses every header that it does not know. Asking about every column teaches clerks to say yes. |
| A short treasury | Needs a yes | It was first a refusal. But the treasury is only books, the manual said that it may be negative, and a firm may book its deposit afterwards. |
| A period of an earlier year | Needs a yes | A refusal. December's wages that are paid in January do belong to the new year. |
| Finding the names of paid periods | Read from each period's transaction, and confirmed by `periodNamed` in the final state | Only asking the contract about spellings cannot find `salary-202703`, and ranges that overlap a month have thousands of names. It remains for ledgers that prune. |
| A name that is one date | Unknown days | Reading `2027-02-01` as a day of February would refuse February for ever, in a firm that names its periods by the day of payment. |
| A worker's usual pay | Its salary | Earlier bonuses. The employer may not read a payslip, so they are nowhere but in its old files. |

Two clerks cannot slip overlapping periods past each other: a run's first batch names the latest run that was checked, and the contract refuses it if another has begun since.

## What it costs

- Without a yes, `pay` needs the key nodes, and needs the salaries and the treasury to be computed. With one it goes on after 10 s, unless the amounts could have had the file refused. Confirming a finished run opens nothing.
- Each earlier period takes three or four reads of the ledger, 32 at a time.

## A payday from a spreadsheet

Two files of 2,000 workers had a byte-order mark, CRLF, columns for an id, a name and a department, and amounts such as `"$4,200.00"`. Their reviews were clean.
On a debug build with 4 operators and 4 key nodes, unpadded, on four busy cores, `--dry-run` took 0.9 to 1.3 s, hiring 28 s and paying 30 s.
The totals, the treasury and every figure of all 2,000 payslips equalled decimal arithmetic done apart.

## What independent reviews found

Overlaps held against every flag, a new hire, two clerks and a new year. These passed as clean, and are now found:
`800` under `Commission this month` or `13th month`, cells such as `CHF 800` and `40 x 25`, a `period` column that names another month, `2027-12` typed for `2027-02`, a salary raised tenfold, `1,250` before a `dept` column, and the address `0x00…01`.
`25,250` before a `dept` column still reads as a bonus of 25.

The first version also made `pay` wait for as long as the network could not open amounts, and a test had been changed to accept that. It was a regression. The test is back as it was, with a yes.

## Tests that changed

The end-to-end tests and `payroll-under-faults` paid without periods and from empty treasuries. They now name each new period and say yes, so every refusal that they expect must hold despite a yes.
Where a test needs a firm without names, it pays that run through the contract, as `b170554` did. The fault test's firms now name every period, so the rests of unnamed periods are left to `e2e/runs.rs`.
