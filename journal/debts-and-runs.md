# Debts that outlast a pay, and runs that stop half way

2027-01-04

An independent review found five ways in which Payroll lost track of money or of a secret. Each was reproduced as a failing test before it was fixed.

## A pay that is smaller than a debt

**The problem.** A pay subtracted the whole debt and cleared it. With a debt of $2,000 and a salary lowered to $420, the net pay was −$1,736.24 and nobody owed anything.
The cure is to repay the smaller of the debt and the pay. But the cipher cannot compare, the payment must stay 27 operations, and the employer may not read the debt.

Only the chosen design was built. The figures for the others are arithmetic.

| Option | Why it lost |
|---|---|
| The worker proves, with each draw, that the debt fits the net salary. | It is the only one that trusts nobody. But the check in micro-dollars is too wide to fold, and in whole percent it adds 165 ms to a request of 135. Four sponsored requests would then cost the firm more than the core-second that we promise. It also says nothing about terms that change later, which was the finding. |
| Refuse to change a salary under a debt. | It blocks a raise too, and cannot work for rates: a large firm always has borrowers. |
| Pay a borrower once more on the old terms. | It pays a wrong salary and withholds wrong taxes, to protect a debt. |
| Show the debt to the employer, who then names an instalment. | Setting a salary would become a free way to read an advance. |
| **Repay a public share of the debt.** | Chosen. |

Cents times basis points are micro-dollars, so a debt splits exactly into public shares, and nobody has to read it. A debt is at most the limit that it was drawn under, and the employer can read that.
So the employer can say which share a pay covers, and does so with each new salary. When withholding rises, the contract scales the share down itself.
A regular payment is unchanged, at 403,000 gas for a worker's first and 247,000 after. One with an instalment has a second program of three operations, and takes 104,000 more.

What is left on trust is that a limit is within the net salary. The contract cannot see that, so both clients check it at every change of salary, limit or rates.
The benchmark broke that rule itself: its limit was half the salary, and its rates can add up to 50.65%.

**A wrong guess.** I first let a worker draw again whenever none of the debt had been repaid. The random history found at once that a pay which repaid nothing, followed by a draw, left that pay
out of the worker's balance. A debt now grows only until the next pay.

**Two more, which a second review found.** I had taken a check in the client for a check at the moment of landing. But `salary 420` and `limit 2000`, started together, each passed against the old terms,
and the whole finding was back. And the share was a second transaction, so a `salary` that was killed after the first suspended repayment, and nothing said so.

The share is now an argument of `setSalary`, and `scheduleRepayment` is gone. For the race, only the last option was built.

| Option | Why it lost |
|---|---|
| A lock in the client. | It binds neither another machine nor a transaction that is held up. |
| A version for each worker. | A change of rates rests on every worker's terms, so it needs a version for the firm as well. |
| One version for the firm, which every change names. | The batches of a hire are in flight together, and would void each other. |
| **One version for the firm, but a hire names the net rate.** | Chosen. A new worker's terms rest on nothing else. A hire still raises the version, so it voids a change of rates that did not see it. |

The price is that changes for two different workers also collide, and one must be run again. A payment does not touch the version.

## Reading an advance by dismissing

A dismissal shows the debt to the employer, and hiring again handed it back to the next pay, so looking was free. Freezing the credit of a worker who comes back would still have shown the first advance.
Now nobody is hired who still owes, so looking in that way costs the debt. That deleted the code which took a debt back out of the treasury. The price is that a debt cannot be collected from a worker who returns.
An employer can still learn an advance by paying its worker alone, and for free: at a salary of zero and a share of one basis point, the run's net shows the debt and repays next to none of it.
We found no cure. The employer knows every gross pay and must see what a run pays out, and the difference is what was repaid. A least size for a run does not help, since the employer can fill it with workers
who owe nothing, or with accounts of its own. So the threat model and the worker's page say that an advance is no secret from the employer.

## A half-paid run

A later run used to end an unfinished one silently. Now the contract pays no other run until it is finished or explicitly abandoned. That does not by itself stop a second payment,
because the rest is paid from a new file, which may name the wrong people. So the clients look at each worker's last pay, and ask before they pay anyone whose last pay was in an abandoned run.

Pay periods would let the contract refuse that. They were not built: a period is only as right as the clerk's choice of it, as a run's number is, and they belong with off-cycle payments, which do not exist yet.

## One reference, two amounts

The idempotency key hashed the amount together with the reference, so a corrected amount was a second deposit. Hashing the reference alone would have reported the corrected amount as deposited before.
The key now has two halves. The contract uses the first once, and compares the second, so it tells a repeat from a conflict without seeing an amount. Advances get the same.

## A grant that lands after its revocation

The command line sent no revocation when nothing was granted yet. Always sending one would use up the held grant's nonce, but a grant to a tax authority is many transactions, and the later ones would
still land. So each grant also names how often its reader was revoked.

## Room in the contract

These took Payroll from 22,782 bytes to 25,530, where a contract may have 24,576. The IR pipeline makes it 20,946. With that pipeline for everything, the tests had not compiled after two minutes, so only Payroll's
artifact is built with it, and the tests deploy that artifact.
