# Calling the roll

[A second roll call](spares.md) has replaced this one.

**The problem.** `status`, the Network page and the alert [counted liars](bugs/status-counts-liars.md). Only key nodes see whose votes arrive and agree, so the count must come from them. It must hold when there is no quorum, since that is when it matters, and on an idle network, since a payroll is idle on most days.

| Option | Verdict |
|---|---|
| Subtract the `liars` that key nodes already name | It misses every operator that withholds. A repaired operator would never count again, since evidence is kept for ever. |
| Count each operator's votes on accepted values | Without a quorum nothing is accepted, and an idle network has no votes. A value that was reverted gets votes from only some honest operators, so the rest would look absent until the next payday. |
| Let `status` ask operators for a vote | It tests the way from the laptop, and not from the key nodes. The alert has nobody to ask. |
| **Each key node asks all operators for a vote on a final value, every 5 s** | Chosen. It costs each operator 13 signatures in 5 s. |

All four were weighed by reading, and only the last was built.

**Which value.** A marked result of the newest final block that has one, since operators compute those first. Seats are judged by it only once seven agree on it, which six liars cannot bring about. Until then the last such value is asked again. So a backlog that all share makes nobody silent, and an idle network is still tested. The value is kept on disk, or a restart would forget who withholds.

**Which way.** On the stream for payslips, as a want that only stands by. A plain call would have been simpler, but a proxy can pass calls and drop streams. A real want from five key nodes would have changed what operators compute first.

**Lies.** An operator can tell the roll from a read, and could answer only that truly. So any wrong vote marks it, until it votes rightly on a value from a later block.

**Bad key nodes.** An operator is discounted only if five of the 13 say so. A key node counts only if it hears 14 itself, and nine must count. Four can therefore neither accuse an operator nor hide a lost quorum.

**What it does not catch.**
- An operator that answers the roll, and withholds every other vote.
- Withholders on a network that has never computed anything.
- It errs the other way for a repaired liar, and for a wiped operator that has not yet copied the value. On an idle network both stay uncounted, the first until the next computation.
