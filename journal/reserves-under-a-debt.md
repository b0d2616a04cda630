# Reserves under a debt

*2027-01-09*

**The problem.** A worker whose limit changes under a debt can come to owe the larger of the two limits. The contract cannot compare, so it set their sum aside until the limit was set again. A repeated command [locked money](bugs/repeated-limit-locks-money.md), and a lower limit locked more.

| Option | Verdict |
|---|---|
| The client leaves out a limit that has not changed | It cures only the repeat, and shows which rows of a file changed. An approver, who can open nothing, could not make the same steps. |
| The step says which limit is larger, with one proof | It shows everyone whether a limit rose or fell. |
| The funding proves the sum of all the differences | One worker's surplus could hide another's lack, and that advance would be minted. |
| **A third input, proved to cover each limit, replaces the sum** | Chosen. `claimCover` makes both proofs as it is. The approved steps stay the same, and a command that is killed in between leaves too much set aside, never too little. |

Only the last was built. It takes four transactions for each debtor, and three more waits for finality for the whole command.

Once the repayment is paid, the limit alone is enough and needs no proof. Each release looks for such workers, with one view for 1,000 members, which also frees what 0.2.0 had locked. Doing it in the payment would have been wrong, since a reversal brings the debt back.
