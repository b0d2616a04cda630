# A read from a follower that was just cut off is stale

2027-01-08. Open, and it has no directed test yet.

`payroll-under-faults` with seed 93003 and `--token`, on `567860a9`, broke `right` once in 5,937 commands. The run was not repeated.

| Seconds | The record |
|---|---|
| 160.14 | A fault shuts the port of `ledger-01`, a follower. It goes on answering the witness, with block 554 as final. |
| 160.42 | The leader calls block 556 final, which holds a pay run. |
| 160.59 to 160.70 | `payroll treasury` prints 342,401.46, which was right until that block. The check wants 278,844.49. |

So the figure was that of a final block, but of none that was the newest during the command. The record does not say which replica the client asked, so the cause is likely and not proved. No money was wrong.
A user could meet it by reading just after a command has said "done".

Neither cure has been tried. A client could take the highest final block among a majority of its endpoints. Or a follower could confirm its final block with the leader before it names it.
