# Renewing the secrets of names and notes, and sealing proposals

**The problem.** A firm had one secret for life, and each worker one that followed from it. So [a former key read new notes](bugs/former-keys-read-new-notes.md), and [a proposal](bugs/proposal-shows-amounts.md), which carried that secret, gave away all of them. The options were weighed by reading, and only the chosen ones were built.

## Renewing

| Option | Why not, or why |
|---|---|
| A key for each note, as an input that is granted to the worker's present reader | A hire with a profile is sized at 1,250,000 gas, against 480,000 without. Every payment with a note would pay that difference. |
| Renew inside the handover or the recovery | The employer who leaves would choose the new secret. A worker who recovers cannot tell the employer one without another grant for each worker, and the employer would then open one secret for each. |
| Derive the firm's later secrets from the reader's key | A wallet's new signer could not open what the old one wrote. |
| **Count the changes in the contract, and renew at the next job that writes** | Chosen. It costs nothing until keys change, and uses `setProfiles` as it was. |

Comparing the present reader with the one that a secret was made for was the first plan, and needed no count. It misses a key that changes and changes back.
Changes under 0.2.0 left no count. So a secret that was never renewed also counts as known if the worker's reader is not the hired key, if the employer is not the firm's creator, or if there is an approver. An approver who came and went under 0.2.0 is not seen.

A profile keeps each earlier secret masked under the next, so one decryption still opens everything. A reference keeps the key that it was used with, and a new one takes the present secret, so a former officer cannot guess a later withdrawal.
Renewals are the first steps of the job's own approval, and the client sends each stage only once the one before is final. Only the officers know the later steps' calls, so nobody else can send them early.
The first form of this had three faults: it [met a limit on texts](bugs/renewals-lock-the-firm.md), [an old program could undo it](bugs/old-program-erases-a-renewed-firms-names.md), and it [voided other proposals](bugs/renewal-voids-other-proposals.md).

## Sealing

| Option | Why not, or why |
|---|---|
| A passphrase | Every script would need a second channel. |
| The approver's public key | Browser wallets cannot decrypt, and the ledger has only addresses. |
| The firm's secret, granted to the approver | Whoever has an old file knows it, and would read the next secret from the proposal that renews it. |
| **A key of its own, which the reader makes and a change of officers ends** | Chosen. It needs no approval, so it is never in a file. |
