# Staff numbers, rosters and dated raises

## The problem

A model ran 21 firms on `45467612` as a payroll bureau would. All 3,306 payments were right, but it had to keep its own table from staff numbers to addresses, since `Employee ID` was dropped. An HR export with a raise and a newcomer was refused by both `hire` and `terms`. A raise dated April was paid in March, and a worker who was hired again at a new address was paid twice. The last two had since become a refusal and a guess from names.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where a number lives | In the sealed profile, beside the name. No contract changes, no operation is added, and a renewal of secrets carries it along. | A keyed hash in the contract. It could enforce one pay for each number, but costs a slot for each hire and a read for each payment, and shows which addresses are one person. |
| Reading a file without addresses | The reader gives each number a stand-in address that nobody is hired at, and `identified` replaces it. A caller who forgets that is refused, and pays nobody. | Parsing after the staff is fetched. A bad file would then be named only once the network answers. |
| A roster's approval | One job, whose steps are those of a hire, a change of terms and a dismissal. Each is about other workers, so their order does not matter. | Three jobs in turn, which is three rounds with a second approver. |
| A dated raise | Sealed in the profile. The first payday that it covers counts it into its review, sets it, and reviews again to see the same total. | Keeping nothing, and asking for the roster again after the date: a clerk who forgets underpays in silence. Two salaries in the contract: a read and a branch for each payment. |
| When a waiting raise ends | When the salary is no longer the one that it was to replace. | When the count of salaries changes. Giving the staff list back to `terms` would then end every raise unseen. |
| A date inside a period | The old salary, and a Check with the difference by days. | Paying pro rata. Firms count calendar days, working days or hours, and Veilpay works out no such rule. |
| Staff who are not in the file | They stay, with a Note, unless `--dismiss-absent` is given. | Dismissing them. One department's export, with `--accept leavers` in a script, would dismiss the firm. |
| A leaver with a last day | Stays until it is paid up to that day. | Dismissing at once, after which its final pay is refused. |
| `04/05/2027` | Refused, unless another date in the file fits only one order. | A locale. The wrong one moves a raise by a month. |

The reader had used "has an address" to tell a worker's line from a total, a remark and a title. A filled staff number now does the same, but for a row such as `Total, 2, 150`, whose number is the count of the workers above.

A script wrote a list of bonuses, an itemised file and a roster again in 183 ways, as people and spreadsheets save them. No amount or worker was misread. One variant, with its accents saved as separate characters, renamed a worker to the same name, so names are now compared in NFC.

## What it costs

Each review of pay now reads all profiles, to find the raises that wait. It did so before only for a file with names. That is one decryption, and a view for each page of the staff.

## What is left

- A worker at a new address has two rows in the year's statements, with one number.
- Only the clients hold these rules. A program that sends steps itself pays the contract's salary.
- An earlier period that is paid after a raise was set gets the new salary, unless the clerk sets the old one again. That was first left without a Check, which [an independent test found to lose money](bugs/dated-salaries-out-of-order.md). Rosters, history and the longer review were not timed on a large firm.
- A salary that is changed by hand and later changed back revives a raise that was never set. The review shows it.
