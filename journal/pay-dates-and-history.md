# Pay dates and a firm's history

## The problem

A model that ran 21 firms as a bureau would could not file a quarter's return. No payment had a pay date, so a file for 20 December to 2 January, paid on 8 January, landed in the old year. Nothing listed runs or deposits, and it had to keep its own calendar to reconcile a treasury. `totals --period 2027-Q1` first said that nobody was paid, and later refused.

## The pay date

It is two public bytes of a run, and must lie in the firm's tax year, so the year's sums need no new key. No operation is added to a payment.

| Rejected | Why |
|---|---|
| Starting the next year when a pay date asks for it | A mistyped year would close the old one for good. |
| Today as the default | Repeating an interrupted command tomorrow would begin another run, and an approver would sign another job. |
| A run for each date in a file | A slip in one cell would move that worker to another quarter, unseen. |
| Holding the money until the date | That needs somebody to act on that day. `--hold` and `release` do it. |

`03/05/2027` has two readings. The one is taken that lies between the period's first day and 45 days after its last, and the review shows it. If both do, or neither, the file is refused.

## Where deposits come from

| Option | Verdict |
|---|---|
| Searching the firm's logs | A search grows with the chain, and fails once logs are pruned. A later reader could not be granted the amounts. |
| Events that name the block before, as bookings do | One round trip for each deposit, in turn, and still lost with the logs. |
| A list in the firm's state | Chosen. Three slots for each deposit or withdrawal, and none for pay. |

An entry keeps the treasury's handle before and after, and the client subtracts. So it costs no operation, and one rule covers a deposit, a sum of secret transfers, a restart and a leaver's debt. The dead end was to keep each amount: a restart has none, and tokens that are taken in would need another addition.

Only the wanted days are opened. An opening balance would need every run that the firm ever had, and a transaction for each after a change of keys.

A run's credits go to sub-accounts of the treasury, not to liabilities, since the treasury is charged the gross at once. In a firm with a token the payees have the money from the release on.

## What changed since the last period

The review opens the last period's register, and compares each worker's gross and reimbursements. That about doubles its reads, so it stops at 2,000 payments, and it is left out where a new reader would need transactions. Comparing only the totals and the salaries' handles would be nearly free, but says nothing to a firm that pays itemised, where a wrong line is likeliest.

## Tests

The seeded stories now give two runs in three a pay date, some in the next quarter, and give staff numbers. Each look holds the history's quarters against the plain books, and its treasury lines against the treasury, through holds, reversals, approvers, wallets, moves and changes of keys.

## What is left

- No quarter's figures for each worker, which state returns want.
- A tax share that waits for a run of several workers is booked with its run.
