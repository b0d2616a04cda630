# Roles, and a hold that the contract knows

**Problem.** One modifier let employer, approver and reader make every call that "moves no money and shows nothing". That had stopped being true: a funding pays out, a false witness publishes a secret, and `cancel` can stop a handover. A hold was only a funding that nobody had sent yet.

**Roles.** Each call names a set: officers decide, those who may read a value give witnesses for it, and all three may do what only shows the reader its own figures. [The threat model](../docs/threat-model.md#who-may-do-what-in-a-firm) has the table.

**Holds.** Three designs were weighed, and the last was built.

- *Every funding needs an officer's signature.* That adds a prompt to each payday, and a second clerk's plain `pay` would still release a held run.
- *A funding covers only the runs that it names.* A worker collects the difference of two balances, so runs can be funded only in order.
- *`payHeld` marks its run, and `finalizeFunding` refuses while one is marked.* A release names a version of all that is due, so it cannot cover what its officer has not seen.

The check is in the second step of a funding. So the proof can be made during the hold, and an approver, who reads nothing, can finish it. It also stops a proof that was requested under the earlier code.
That code recorded no hold, so every run that is due at the release counts as held.

**Cost.** One slot for each run, and an unheld run waits while another is held.

**One release, with storage kept.** Variables were only appended, and every view of a firm kept its shape, so a new client reads a network that lacks the code. A network's addresses follow from its first code, so clients carry the bytes of 0.2.0 to recognise it. `Release.t.sol` starts from those bytes.

| Gas with a token, from `Costs.t.sol` | 0.2.0 | Now |
|---|---|---|
| A first payment, with its share of approval and funding | 381,000 | 394,000 |
| A later one | 346,000 | 351,000 |
| A funding | 1,534,000 | 1,746,000 |
| A first `collect` | 298,000 | 288,000 |

A payment is the same 27 operations. The funding grew because it computes the payees' shares in both of its steps: see [credits-apart](credits-apart.md).
