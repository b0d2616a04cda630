# replays-at-an-operator: a bad gateway can have served payslips computed ahead of new ones at an operator that returns
**State:** open

**How it showed.** In the simulator, with the real scheduler, key nodes and gateway, 100 payslips were served during a rush, and had no checkpoint yet. Then an operator that the quorum needed was wiped, and a new payslip was paid.
With no replays it computed none of the 100 before the new one was served. When a bad gateway brought their requests again, it first computed all 100, on each of four seeds. No answer was wrong.
That breaks promises R18 and O7. It matters only while six other operators are out or bad, so that every payslip needs this one's vote.

**Cause.** A key node cannot tell a replay from a reader who asks again, and an operator takes any marked value that five key nodes want for a payslip, in the ledger's order. A gateway puts [old payslips behind new ones](bug-payslip-replay.md), but a bad one goes to the key nodes itself.
There are two ways. On its covered stream, a request comes to a pool that has its own ciphertexts, and so asks for votes again. On its stream of payslips, [the want stands at operators](bug-too-few-want-a-payslip.md) until it is cancelled.
The first way is the older one: with standing wants switched off, it still put all 100 first, and the second none. On a best-effort stream replays put none first.

By reading, no count bounds it, since a priority never falls, and the gateway can cancel and go on to the next. It reaches every payslip that the operator lacks, that has no checkpoint, and whose request the gateway has seen and has not expired.
So new payslips can wait for as long as those take to compute again, which is minutes in a long rush. Small firms' payslips have their lane. An operator that only lags should be open to the same, which was not played.

**Fix.** None. Three designs were weighed on paper, and none was built.
A budget for standing wants leaves the first way open. Putting an operator's old payslips behind new ones would starve the readers who really wait for them after an outage.
A key node could remember accepted digests across classes, and so need no votes for a replay, with that budget on top. That is the one to try. A gateway could then still put the requests on the ledger, at its own expense.

**Cost.** None.

**Test.** The simulator's `replayed_payslips_do_not_stand_ahead_of_a_new_one_at_an_operator_that_returns` is expected to fail. `served_payslips_do_not_stand_ahead_of_a_new_one_at_an_operator_that_returns` is the same without replays, and passes. Nothing was played on real processes.

**Attack.** An independent review found it. There is no fix to attack.
