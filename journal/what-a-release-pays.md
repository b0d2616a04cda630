# What a release pays

**The problem.** One proof of the treasury pays all that is due. Five commands and a button sent that proof, each after its own look at the firm, or none.
Independent tests lost money four ways: a repeat released another file, a deposit paid a cancelled withdrawal, an open question released a later run, and the reader released a hold.

| Option | Verdict |
|---|---|
| Fund each run by itself | A worker's balance is one running sum, so a later run cannot be paid before an earlier one. |
| A check in each command | That is what there was. |
| One value for what is due, which a release names | Chosen. |

`Due` lists the runs and the withdrawal as one block has them. `Employer::release` takes the one that its caller saw, and fails if it differs. The proof names the treasury of that same block, so nothing can slip in afterward.

- `pay` releases only if its own payments are due, no other period is, and every held payment is its own. Two clerks can still pay different files of one period at once.
- `pay` does pay out an unfinished withdrawal, and says so first. Refusing would let an interrupted command stop a payday.
- Deposits and changes of limits fund only while nothing at all is due.
- The proof is sent before the hold is lifted, so a short treasury leaves the hold.

**Cost.** Releasing a hold takes one more wait for finality. `pay` reads its workers' standings twice more.
