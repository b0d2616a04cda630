# replays-at-an-operator: a bad gateway can have served payslips computed ahead of new ones at an operator that returns
**State:** partly fixed

**Found by.** An independent review of the fix of [too-few-want-a-payslip](too-few-want-a-payslip.md).

**How it showed.** In the simulator, with the real scheduler, key nodes and gateway, 100 payslips were served during a rush, and had no checkpoint yet. Then an operator that the quorum needed was wiped, and a new payslip was paid.
With no replays it computed none of the 100 before the new one was served. When a bad gateway brought their requests again, it first computed all 100, on each of four seeds. No answer was wrong.
That breaks promises R18 and O7. It matters only while six other operators are out or bad, so that every payslip needs this one's vote.

**Cause.** A key node cannot tell a replay from a reader who asks again, and an operator takes any marked value that five key nodes want for a payslip, in the ledger's order. A gateway puts [old payslips behind new ones](payslip-replay.md), but a bad one goes to the key nodes itself.
There are two ways. On its covered stream, a request comes to a pool that has its own ciphertexts, and so asks for votes again. On its stream of payslips, [the want stands at operators](too-few-want-a-payslip.md) until it is cancelled.
The first way is the older one: with standing wants switched off, it still put all 100 first, and the second none. On a best-effort stream replays put none first.

By reading, no count bounds it, since a priority never falls, and the gateway can cancel and go on to the next. It reaches every payslip that the operator lacks, that has no checkpoint, and whose request the gateway has seen and has not expired.
So new payslips can wait for as long as those take to compute again, which is minutes in a long rush. Small firms' payslips have their lane. An operator that only lags should be open to the same, which was not played.

**Fix.** At first none. Two were built and measured, and neither was kept. Each passed simulator seeds 7,500,000 to 7,500,299 and the twelve cases of [too-few-want-a-payslip](too-few-want-a-payslip.md). Each also made readers who really wait after an outage wait about twice as long.

*At the key node.* A pool took ciphertexts that another class had accepted, and each operator was told of only so many standing wants a second. This is the wait in seconds, in the simulator, with 300 payslips, on four seeds. The operator computes ten a second.

| | No fix | 4 a second | 20 a second |
|---|---|---|---|
| A new payslip, with no replays | 8 | 8 | 8 |
| With replays on the covered stream | 28 to 30 | 8 | 8 |
| With replays on the stream of payslips | 28 to 30 | 8 | 28 to 30 |
| The last of 300 readers who really lack the operator's vote, with no replays | 36 to 38 | 76 | 36 to 38 |

The budget helps only if it is below what the operator can compute, which a key node does not know. It then slows real readers, even while the operator has nothing more urgent to do.
Sharing ciphertexts had no such cost, but alone it only sends the gateway to its other stream. Requests that the gateway puts on the ledger would pass both.

*At the operator.* Payslips of the blocks from before its return had a priority of their own, and shared the slots half and half with newer ones. That holds on every way in. In the simulator the new payslip took 8 s, and the 300 readers no longer than before.
But half of the slots is too little for a rush. This is the longest wait in seconds, in the engine, when 60 s of old payslips are all demanded and new ones keep coming for five minutes.

| Payslips fill so much of the slots | Old, no fix | Old, with it | New, no fix | New, with it |
|---|---|---|---|---|
| 25% | 60 | 60 | 15 | 1 |
| 50% | 60 | 61 | 30 | 1 |
| 75% | 61 | 91 | 46 | 31 |
| 95% | 61 | 115 | 58 | 55 |

In payday's rush they fill [about 85%](../a-quarter-of-payday.md). So where the bug hurts most, new payslips would gain little, and real readers would pay for it after a restart with no bad gateway at all. With a quarter for the old ones, the last row became 229 and 49.

*Why no order of work cures it,* by reasoning. A bad gateway can serve a reader from nine key nodes, and later bring the request to all thirteen. Nine then have the ciphertext, and four lack the operator's vote.
Key nodes and operators see just the same when one of the nine has lied and the reader is still waiting, which is `too-few-want-a-payslip`. Only the reader knows which it is, so whatever puts the replay back puts that reader back too.
A cure needs a new protocol: either readers keep signing that they still wait, which breaks R20, or an operator copies what seven peers vouch for and votes on what it has not computed. Neither was built.

**Cost.** None.

**Test.** The simulator's `replayed_payslips_do_not_stand_ahead_of_a_new_one_at_an_operator_that_returns` is expected to fail. `served_payslips_do_not_stand_ahead_of_a_new_one_at_an_operator_that_returns` is the same without replays, and passes. Nothing was played on real processes.
The first counts the replays that have been computed when the new payslip is served, and so also those done while it only waits for finality. It passed with the budget of four. It still failed with the operator's fix, which would need a test of the wait itself.

**Attack.** An independent review found it.

## With lists

Lists go to all key nodes, asked or not. So a gateway can no longer arrange that four lack a vote, and the reasoning above fails for a gateway that is alone.

**Fix.** A key node says which wants only stand by. Five wants are a demand only if one of them does not. `replays_of_payslips_that_no_key_node_lacks_are_no_demand` has none of the 100 computed first, on two seeds, and the twelve cases of `too-few-want-a-payslip` still pass.

**Cost.** One more list in `WantResults`, and 16 bytes for each handle that is wanted at an operator.

**What that left.** One bad key node could say that it lacks them all. By reading, an honest key node that has restarted lacks them too. With one restarted in the simulator, under half stood ahead, and I did not find out why.

## Stragglers

A replay and a real reader look alike, but there need not be many of either at once.

**Fix.** A demand that fewer than five key nodes lack is only that of stragglers. Its work joins the back of the payslips' line, all of it together at 6% of the slots or one, and takes every slot that payslips leave. It gets its own place back as soon as five lack it, or a payslip is built on it.
Unlike the two earlier tries, that costs nothing to readers whom all key nodes keep waiting, as after an outage. In the simulator the new payslip takes 8 s with replays, as without.

**Cost.** A payslip that has its quorum at nine or more key nodes, and still needs another, waits once more for the length of the line. If there are very many such, they get only that pace while payslips fill the slots. Five key nodes that have all restarted or are bad can still make replays a full demand, which is more than may be faulty.

**Test.** `replayed_payslips_do_not_stand_ahead_of_a_new_one_at_an_operator_that_returns` now measures the wait, since an operator rightly computes replays while the new payslip waits for finality. The engine's two tests in `stragglers.rs` hold the pace.
The wait first stayed at 16 s. That was the simulator's: its operator read no wants while lists filled a stream, where the real one lets both take turns. With that corrected and the fix switched off, the wait is 16 s again, and the test fails.

**Open again in part,** since [one gateway's word is demand](../only-gateways-wait.md). A returning operator computes replayed payslips ahead of other covered work, within each gateway's allowance. In the simulator a new payslip still waits no longer.
`replays_of_payslips_that_no_key_node_lacks_are_no_demand` and `replays_on_the_covered_stream_ask_no_operator_for_what_has_been_listed` passed before, and are expected to fail.
