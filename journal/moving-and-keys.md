# Moving on the page, and keys under faults

*2027-01-08*

**The problem.** A clerk with a firm of the first release met a page that only named a command. After a move, the page's year-end statements lacked the old firm's months. And no fault test had played a move, a second approver, a new key, a recovery or `use-token`.

## Where the move runs

| Option | Verdict |
|---|---|
| Show the command, filled in | The key of a browser wallet would have to go into a file. Not built. |
| Write the move again in TypeScript | Its order is what keeps an advance from the employer, and there would be two copies of it. Not built. |
| **The shared client runs it, and each host gives three things of the old firm:** its periods, its treasury, and a way to send in order | Chosen. Both make the same firm, so either finishes what the other began. |

The old contract takes one transaction for each limit and each dismissal, from the employer alone. So a wallet asks up to twice for each worker, and the page says so first. A repeat used to end every limit again, and now skips those that are zero.

## What the fault test found

The judge does not read what a move copies. It gives the new firm what the old one had, and holds every later figure against that. All runs were of an unoptimized build, on eight crowded cores.

| Run | Broken | Cause |
|---|---|---|
| 46101 `--move`: 6,464 commands, 4 moves, 4 tokens | `absent` | The judge. A killed `pay` had its batch in block 650, when 648 was final. The next errand began with two tries that exited 6, and was blamed since a third, from block 674 on, exited 0. |
| The same | `founded` | The model. It did not know that `close-debt` refuses somebody who left before the move. The same record then kept all 15 checks. |
| 46102 `--keys`: 3,442 commands, 7 changes of officers, 12 recoveries | `founded` | **The program.** A repeat of `officers` exited 3 although it was done, since the change ends the terms on which it is asked for. A first cure had missed the errors that state their own exit code. |
| The same | `founded` | The rig. It drew new names for the approver's copy of a hire file, and the approver rightly refused. |
| 46102 after both cures: 1,289 commands, 2 changes of officers, 2 recoveries | Nothing | The machine was so crowded that it did not meet that repeat again. `clerks/keys.rs` holds it. |
| 46103 `--keys --token`: 2,392 commands, 6 changes of officers, 5 recoveries | Nothing | |
| An independent review's 96101 `--token` | `founded_in_reorganizations` | **The program.** `pay` took any failure to open the treasury for a shortfall, exited 4, and asked for a deposit. |

That review found the changed judge as strict. It also lost money as a user: `token send` to a firm without that token, to the ERC-20 or to `0x…dEaD` exited 0, and so did naming `0x…dEaD` as a payee. Both clients now refuse those.

## Files

A script wrote a regular and an itemised pay file in 121 other ways. Of those, 101 gave the same review, 19 were refused with their line and cause, and one rightly counted an emptied bonus as zero.

## Left as it is

Papers for 4,000 workers still take 24 to 50 s, and hiring 2,000 on the page 45 s, for [the same reasons](money-by-default.md#small-and-large-firms).
Both clerks still send one batch for each round trip to the ledger. Sending ahead would be quicker, but a kill could then leave batches behind a gap in the nonces, and no fault test has played that.

## 20,000 payments on the page

One run each of the test behind `make bench-pages`, with the release programs from before these changes. Four operators and four key nodes shared the browser's eight cores.
2,000 payments took 21.0 s, and every payslip was checked. 20,000 took 127.5 s until the last batch was final. That run was stopped for lack of time before it had checked its payslips.
