# Every payment is a table's row

10 January 2027. The first version is `94053a7f`. The old way of paying is last in `400e4d14`.

## The problem

With a token, approval and funding, a payment took 352,000 gas among 50 and 810,000 among five, and making it spendable another 486,000. Most firms have under ten workers.
A study computed floors of 19,000, 42,000 and 37,000. The best that it found on the first Executor saved under half. Its prototype on tables took 53,000, 162,000 and 159,000, but had only regular pay:
no hold, reversal, debt or new year, no grant for a payee, one check in place of two, and no real token. From it came the limits of 70,000, 200,000 and 200,000.

**All three limits are missed.**

| Gas | Before | First version | Now | Limit |
|---|---|---|---|---|
| A later payment among 50 | 352,000 | 82,300 | 75,100 | 70,000 |
| Among five | 810,000 | 379,700 | 311,200 | 200,000 |
| A later collect, ready to spend | 486,000 | | 245,600 | 200,000 |
| The first of each | 357,000; 851,000; 511,000 | 87,600; 395,400; 373,200 | 83,600; 356,600; 359,700 | |

The new figures are `FirmPaydaysTest`'s: the mean of ten paydays on a network with quotas, whole transactions before refunds, with four payees who each take their credit in between. Gas is exact, so one run is enough.
No column counts the gateway's transaction that asks for the two public checks, about 190,000 a funding, nor the deposit.

## What is stored

| Question | Chosen | Rejected |
|---|---|---|
| A payment's record | 48 bits in its batch: the worker's previous place, and the salary's number. That is 4,400 gas. | A slot each, as before: 22,100. A packed list for each worker: 7,000 to 9,000 on average, but 22,100 for a year's first (computed). |
| Finding an old payment | Every eighth is marked, at an offset that differs among workers. About 2,300 gas a payment in the first weeks, and less later. | Walking back from the latest. An employer could make that unbounded. |
| A worker's sums, a run's books | Nothing. The Executor keeps the table's steps, and gives their handles. | Hints from the client, and replaying entries. Both are gone for new payments. |
| The balance as of the last funding | It is the row before the latest. It is stored only when a second posting becomes due, or after old code. | Storing it at each payday: 27,000 a payment and more. |
| A run | One slot | Ten: the rates had one, the books seven and the hold one. |
| A reversal | The same recipe with its signs turned, on the kept inputs | Subtracting kept lines. It needs two more kept steps in every batch, and a second path for old payments. |

## A failed proof

One proof covers a batch, and its failure makes every input zero. The first idea was an input that must be 1. That costs a 50 ms pad and 96 bytes, and a client could cancel it.
The Executor's step `Refused` is the operators' own verdict. A batch adds it, times its rows, to a count of lost payments, and a reversal takes one off.

The count needs no check of its own, which would cost 57,000 gas and a request. It is subtracted inside the treasury's check. A true witness then fails, and a false one that made up for it could only leave the firm with less.
The two remaining checks cannot be merged like that: an overstated gross would mint money.

## Funding in the last batch

A check is not blinded, so a witness that meets another treasury publishes the difference. A separate request names the treasury's handle, but nobody knows that for a last batch when it is approved.
So the request names the treasury before the approval and the number of payments, and the firm remembers the latest unbroken streak of one approval's batches. If they do not match, the batch only pays.

A cover for an itemised net is proved before the payment, on the input's handle, which a table does not have in advance. So a worker with credit gets its net as an input of its own, which the row adds.

## Each change by itself

In order, as the gas of a whole later payday of five (`FirmPaydaysTest`).

| Change | Batch | Funding | A payment |
|---|---|---|---|
| First version | 995,700 | 894,100 | 379,700 |
| One call credits all payees, and the token may use the firm's tables with no grant | | −172,900 | −34,600 |
| An emptied list of credits keeps its slots | | −136,900 | −27,400 |
| Regular pay checks four payees, not six | −9,700 | | −2,000 |
| The Executor finds a kept step among eight at once | −9,800 | −10,300 | −4,000 |
| Fewer look-ups for each row | −2,300 | | −500 |

The second counts in full only for payees who take each credit in. One who lets them pile up pays 17,000 more for each.

## What is left

| Of 1,548,000 for five | Gas |
|---|---|
| Two transactions with their calldata | 140,000 |
| The table: five slots and the quota 146,000, 50 steps 80,000, its event 71,000, operands 67,000 | 385,000 |
| The firm's storage: run, its index, batch, links, request, approval and workers | 260,000 |
| The firm's instructions, with 45,000 to write the steps | 200,000 |
| Two quorums of signatures | 130,000 |
| Four credits, each with a grant of 29,000 | 250,000 |
| Proxies, modules and the rest of the funding | 180,000 |

The first two rows and the quorums were measured, and the others are sums of a profile's lines. Not built, with what each would save a payment among five (computed):

| Idea | Saves | Why not |
|---|---|---|
| Payees collect, as workers do | 50,000 | It only moves the gas, to a tax office that would have to call every firm. |
| One signature for all of a table's checks | 11,000, and the gateway's second request | Key nodes need a new message. |
| One slot that grants all payees their shares | 16,000 | A third kind of grant in the Executor |
| Recipes as constant bytes | 6,000 | Nobody could read them. |
| Three kept steps fewer, and so a slot | 4,400 | The views would have to derive those handles' bounds. |
| Hiring on tables | 4,300, also among 50 | A salary's handle would no longer be known before it is set, which covers rest on. |

Together, without the first, they would reach about 270,000. So 200,000 needs another way to pay the payees.

## Wrong guesses

- The first measurement gave 70,400 and 324,000. The test made both calls from inside a call of its own, so they shared one transaction's warm slots and paid for no calldata.
- We expected the module that pays to shrink. It grew from 21.5 to 28.5 KB. Compiling it through the IR, with few runs, gives 24.3 KB, and the token 21 in place of 25.7. The IR takes three times as long, so only those two use it.
- We meant each row to keep its own best-effort debt. A table has one, so a firm over its quota is covered again only once its backlog is paid for or recorded.
- A collected balance was readable only by a table's rule, which takes that block's log to show. Money must not depend on logs, so `showBalance` grants it anew.

## Old firms

Nothing is migrated. The second Executor lets a firm use what the first one does, a worker's first row starts from its old sums, and a run that is due takes rows beside its old payments.
Old sums are replayed directly, for about half of the 28,000 gas an entry that a program's replay took (estimated). Only a funding that was requested and not finalized must be requested again. `FirmSwitchTest` and `FirmReleaseTest` run the released bytes of both earlier releases first.
