# A token's credits stay apart

**Problem.** Every credit was added to one encrypted pending sum. So whoever could credit an account chose how much work lay beneath its money, how wide that was, and how much gas it took to reach. Four bugs followed:
[stranger-stalls-payday](bugs/stranger-stalls-payday.md), [stranger-spends-a-firms-quota](bugs/stranger-spends-a-firms-quota.md), [stranger-buries-credits](bugs/stranger-buries-credits.md) and [pending-over-the-gas-cap](bugs/pending-over-the-gas-cap.md).

**Options.** Only the last was built.

| Design | Why not |
|---|---|
| Refuse small wraps | 20,000 micro-dollars are two cents, and a transfer's amount is secret. |
| One sum for each sender | Senders are free, so the list is as long. An employer could still bury pay under its own later credits. It needs two more slots a credit, and a migration. |
| The recipient must accept each sender | A first payment could not be made, and a payee would need gas beforehand. |
| Wraps add up in the clear, other credits are never added, and the owner picks | Chosen. |

**Why.** It deletes the merging, and a credit takes no operation at all. Sums that earlier code left are simply credits in the same list, so nothing migrates.

A client opens every credit to show a balance, so none may wait behind a stranger's backlog. Each one that can arrive unasked is computed before it is credited.
A transfer's amount lies beneath its spend's check, and a withdrawal beneath the treasury's. A payee's share is added to a funding's check and taken away again, for this purpose alone. Pay and advances go only to a key that asked, or signed its consent.

**Cost.** An account with many credits needs a transaction for each 32, and a read for each 32 to show its balance. A stranger can still lengthen that list, but pays a whole spend for each entry, or a funding for six.
`pendingOf` is gone, so programs of 0.2.0 fail at a token that runs this code. Kept, it would have shown them a balance without its deposits.
