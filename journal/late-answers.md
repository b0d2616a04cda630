# A late answer is still an answer

**The problem.** With six operators bad, every honest one is needed. A study of the collapse of `national`, on `45467612`, showed three standstills on real processes, one run each:

| | Cause | Measured |
|---|---|---|
| A | An endorsement later than 8 s was thrown away. | With one honest operator heard 9 s late, no checkpoint for 60 s, and a lag of 73 blocks. |
| B | A gateway ranked a quick forgery above one time-out, and never tried the honest again. | After one stall, a key node proved no further value by its path. |
| C | A path later than 0.4 s was thrown away. The read then went by votes, which added load. | No value by its path for 50 s, while operators served them. |

**The rule.** No deadline discards work that is making progress. It may start a second attempt beside the first.

## What was tried

| Option | Result |
|---|---|
| A: wait 60 s | The lag peaked at 29 blocks. It moves the cliff, and calls one after another still lag by twice the lateness. |
| A: ask again every second, whatever is open | Not built. A peer that is late for lack of cores would sign everything nine times. |
| **A: no deadline, and up to eight calls to a peer, each for batches that no open call names** | Chosen. On a virtual clock, a peer that is 9 blocks late adds at most 12. The lag of `late-fourteenth` was not measured with it. |
| B: add failures up, in milliseconds | That key node proved 1,727 values, not 240. But once late answers count, one that took 12 s ranks behind 30 forgeries. |
| **B: rank by failures, and only then by speed** | Chosen |
| C: wait 4 s | Payslip p99 fell from 11.5 to 9.0 s, and that of old values rose from 14.6 to 21.8. |
| **C: an overdue call stays open, and its requests also go to the next operator** | Chosen. "Overdue" follows the last good call, from 0.4 to 2 s. An operator has one call at a time, so a silent one is never asked again. |

Two things had to be added to C. A request's wait starts anew when it is first asked for, or at the end of a long line every request would stop waiting just after its call had left. And my first version still lost paths when all honest operators were 3 s late: once all 14 had a call open, the two liars were the only idle ones, and used up a request's three tries in 30 ms. One that keeps failing is now left alone while a better one is merely busy.

A call without a deadline could wait for ever on a request that a proxy has swallowed. So `Peer::call_without_deadline` repeats it beside the first, ever more rarely.

## Every other deadline

| Where | Deadline | Verdict |
|---|---|---|
| Any call between nodes | It covered the whole reply. | **Cured.** Each byte moves it on, at 32 KB/s. A page of ciphertexts needed about 5 Mbit/s, so a distant operator could never copy or repair. A trickling liar can now hold one round of copying for minutes, and is then left. |
| Operator: old operands | 5 s | **Cured,** by no deadline. Other peers were already asked beside it. |
| Operator: copying and repair | 3 s for a reply to begin | Kept. It asks one peer at a time, and any of eight will do. |
| Operator: a repair | 60 s | Kept. It then computes the pack again. |
| Operator: the survey at a start | 1 s, ten times | Kept. It then starts from a safe block. |
| Operator: workers, standby | 1.5 to 2 s of silence | Kept. They find dead processes at one site. |
| Key node: checkpoint proofs | 12 s | **Cured,** by no deadline |
| Key node: votes and ciphertexts | 0.1 to 2 s | Right already. It asks more operators, and takes any reply. |
| Key node: a claim's queue, its own transaction, its backup disk | 5, 60 and 10 s | Kept. The first has done no work, and the others go on and are looked at again. |
| Gateway: roots for paths | 0.4 s | **Cured.** A distant ledger made every path useless. |
| Gateway: key nodes' answers | 0.15 to 60 s | Right already. It asks others, and takes any answer. |
| Gateway: the Network page | 0.8 s | **Cured.** The call goes on, so that a distant node's connection gets made. |
| Gateway: a handle's status; claims; the gate | 1 s; 15 s; varies | Kept. A person waits, is told "undetermined" or "busy", and asks again. No read depends on the first. |
| Streams, pings and servers | 15, 20 and 60 s of silence | Kept, since nothing is moving. A stream counts silence by whole messages, so a full one needs 0.6 Mbit/s. |
| Opening a stream | 2 s for TCP, 15 s in all | Kept. One round trip fits. |
| Ledger calls: connecting | 2 s, with TLS | **Cured,** by removing it. A silent call was already repeated beside the first. |
| TLS | A retry for P-384 | **Cured.** rustls ranks groups itself, so servers no longer have that one. |
| A payroll command's reads | Its allowance for an outage | **Open.** At 700 ms a payslip now connects, and still fails, three times of three, after 36 s with "the ledger does not have what was asked for". By reading: its calls, one after another, outlast the 8 blocks for which the ledger keeps the state that it reads. `until_found` then asks 25 times more, and by the time that `Native::patiently` would move to a newer block, its deadline has passed. A block that is gone should always get one more try. |
| Ledger calls: a reply to begin | 2 to 15 s | **Cured** for large transactions, whose upload now has its own time. Otherwise it is silence. |
| The follower | None on a block. 5 and 15 s on its subscription and its endpoint. | Kept. They only change where it asks. |
| Getting ready | It had to hold the very newest head. | **Cured:** [key-node-never-ready](bugs/key-node-never-ready.md). |
| Both clients: a read, a claim, a receipt | The user's own time-out | Right already. Gateways are asked beside each other. |
| Both clients: handle look-ups | 4 to 16 s | Kept |
| Both clients: gateways' word on freshness and on a grant's block; a new epoch | 2 s | Kept, since they go on without. But on a link so slow that no gateway answers in time, a stopped endpoint goes unnoticed. |
| The TypeScript SDK: a ledger call | viem's 10 s | Kept. The caller can raise it. |
| `status`, the registrar, the pages' polls | 4 to 240 s | Kept. A person waits, and is told. |
| The ledger's replicas | 5 and 15 s for a whole transfer | **Cured:** [moving blocks in parts](moving-blocks-in-parts.md). |

## Two later changes

| Change | Result |
|---|---|
| A wiped operator reads headers ahead, up to 1,024 in two round trips. Each is checked as its successor's parent. The reading doubles from 8, and stays short where blocks are full. | With its ledger 80 ms away, it was complete 2.9 s after skipping 2,423 nearly empty blocks. That is 840 a second, with the doubling and its start included, where a study had measured 42. One run, with a debug build and a delaying proxy. The aim of 2,000 was not shown. |
| A block that is missing is given up after 5 s and five tries, where it always had 25. | At 700 ms a command should now move to a newer block within its 15 s. That is held on a virtual clock, and no payslip has been opened over such a link. |
