# A newcomer runs three months of payroll

2027-01-08

## The problem

The pages had only been tried by [a model that had read their source](payroll-in-the-browser.md#three-months-from-the-clerks-guide). This trial was by one that had read only the README, `docs/employers.md`, the pages that it links, and the tests' helpers for driving a browser. It used Chromium one step at a time, with a stand-in wallet, and looked at the screenshots. The judgements are model-labelled.

The firm had four salaried workers and an hourly one. The mistakes were a hire file with a title, semicolons, decimal commas and an unknown header; a file before its period; a bonus with a zero too many, once caught while due and once after its release; a raise; a tab closed while sending; a short treasury; a reused reference; a file with only one column sorted; and a leaver in mid-month.

All three months got done. The five yearly sums and the treasury of $9,908.46 equalled those of the files.

## What it stumbled on

| Stumble | Now |
|---|---|
| **A file whose names were sorted apart from its addresses would have given Ann's bonus to Bo,** with only the note that "name" is not used. The page's own template has that column. | Both clients doubt a line that has another worker's name. |
| The review had only totals, so $1,500 for $150 could not be seen before approving. | It lists who gets what, the largest first. |
| The exported staff with one raise gave "5 workers still to do", and did not say whose salary changes. | It lists each change. |
| "Enter the period first" stayed after the period was entered, with no way on but to find the file again. | A button reviews the same file again. |
| "You can correct them until you release them" stayed after the release. | It goes. |
| The register on the page had no net. | It has. |
| A file that was all paid offered "Approve and pay". | The button says that it pays nobody. |
| "Lines that were passed over: 3" read as a count. | It says "line 3". |
| The sending key had "0 left" of gas, and went on sending. | It shows three digits. |
| The guide's negative bonus was refused in a regular file. | The guide says to pay that worker itemised. |
| A new firm opened on "Pay", with nobody to pay. | It says to hire first. |

For the names, doubting every name that differs was not built. Exports drop accents and use nicknames, so a clerk would tick the box every month, and scripts would stop. Only a name that is exactly another worker's, in any order of words, is doubted.

Still awkward: creating a firm takes seven prompts, one raise takes a file, and recovering a bonus means working out the taxes by hand.

## Pay files as people save them

A script wrote a regular and an itemised pay file in 122 other ways, and each went through `payroll pay --dry-run`. None gave other amounts than it held. 21 were stopped, each with its line and its cause. One of those was wrong: an itemised bonus may be negative, but `110.50-`, as some ledgers write it, was refused for being so. It is now read.
