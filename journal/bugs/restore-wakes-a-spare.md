# restore-wakes-a-spare: a spare that was replaced after the backup took the firm

**State:** fixed

**Found by.** [An independent test of wallets and spares](../checks-of-wallets-and-witnesses.md). Workers' spares had the same fault.

**Cause.** A restore takes all state back, and a spare acts alone and at once.

**Fix.** Each naming keeps `Restores.mark()`. A spare with an older mark only announces its takeover, and may take over 35 days later, unless its owner's key was used meanwhile. A new pay run counts for both officers, since it takes both their keys. For a worker it is the token's `activeAt` and the relay nonce. So an owner who just goes on as usual loses nothing, and the delay outlasts a monthly payday. Commands and pages ask the owner to name its spare again.

| Rejected | Why |
|---|---|
| Voiding every spare at a restore | Somebody whose key is lost could never name one again. |
| A delay with only a warning | A script reads no warnings, so the firm would still be lost by default. |
| A delay for every takeover | A thief of the key would always win the race, and a lost key would miss a payday. |
| Counting any change of terms as a sign of life | The other officer could then block a true spare for ever. |

A worker's change of reader sends the present spare along unread. So only a change of spare counts as a new naming, and the client removes the spare before it names the same one again.

What is left: an owner who is idle for 35 days after a restore cannot be told from one whose key is lost. In a firm without a token, a worker who only reads payslips is idle, and has only the warning.

**Why no rule does better.** A second reader, who wrote neither the fix nor this argument, found no gap in it. Take two histories with one backup, in which the owner has named the spare S.

- In the first, the owner replaces S, the ledger is restored, and the owner stays idle.
- In the second, the ledger is restored, and the owner has lost its key.

After the restore both ledgers are equal byte for byte, the owner sends nothing in either, and S holds the same key and can send the same calls. So any contract lets S take over in both or in neither. If in neither, a restore ends the recovery of every lost key, which Y30 promises. Only the length of the wait is free.

A rule can tell them apart only by something from outside the ledger:

| What | Why it does not close the gap |
|---|---|
| A copy of the lost block | Whoever has one can restore from it, and nothing is lost. |
| A signed revocation that the new spare or a gateway keeps, and sends again | It helps if its holder acts within the wait, as the owner can today. With that holder idle too, the two histories are equal again. |
| The consent of the employer, or of the other officer | That party could then block a true spare for ever, and a lone employer has none. |

**Test.** `Revivals.t.sol`, and `a_spare_from_before_only_announces_its_takeover_unless_its_owner_names_it_again`.
