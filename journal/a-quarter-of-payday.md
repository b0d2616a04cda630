# A quarter of payday, and two more ways to collapse

2027-01-05

`payday-quarter` is half an hour at payday's rate. From 900 s there is a flood of old values, and from 1,050 s a rush. [The gate](gate.md) had cured `ramp`, so we expected this to pass. It failed badly, in two ways that
no shorter scenario shows. The run was on 39 machines, with two-core gateways and three-core operators, and a draft of `79d7d53`. Nothing was wrong, leaked or lost.

| | Payslip p99 | Statement p99 | Drain |
|---|---|---|---|
| The limit | 9 | 82 | 30 |
| That run | **135** | **989** | **263** |

![Waits and backlog in the run that failed](../results/round-3/payday-quarter-collapsed.svg)

## Statements: key nodes threw away what operators were about to answer

At 1,740 s the operators had nothing left to compute. Yet 98,000 requests were waiting, and 150 were answered a second. We looked at the nodes while it lasted.

1. Each of 13 key nodes made each operator search its store for every handle of every statement, although the handle was not computed yet. By arithmetic, that is some 56,000 useless searches a second.
2. A key node may use 8% of an operator's core. With the flood, they all used that up. Their wants then queued in the sockets, 4 MB in each.
3. Statements piled up until the key nodes were full. A full key node shed its oldest request, and the gateway brought it back a little later.
4. But operators are asked for the oldest first. So nearly every vote came for a request that had just been shed. In about six seconds, one key node shed 15,600 requests and sealed 430.

It is the classic mistake: serve the oldest, and time out the oldest. Only a backlog of more than 70,000 statements reaches it.

An operator now searches once for a handle, for whoever asks first (`e29e86c`). And a key node sheds only among a flow's newest requests (`0be11ba`).

| Also tried, and not committed | What happened |
|---|---|
| Shed from the middle of the flow, with no grace period | A bad gateway turned the newer half over faster than a ciphertext could come. An existing test caught that. |
| Slow all credit while the pool is full | By our reading, one tenant could then hold every other to a 32nd of the rate. |
| Charge a gateway 32 times for each request that is shed | The debt outlasted the overload, which the simulator forbids. It did not protect a newcomer either. |

## Payslips: two caches of the same size

At 1,313 s payslips stopped for three minutes, those of small firms too. We did not look at the nodes at that moment, so this is inferred from a counter: one key node read about 23 old blocks a second until
1,470 s, when payslips came back. A stream may read 32, and large ones count double.

The flood also asks for old net pay, which counts as a payslip while its mark is remembered. Gateways and key nodes each remembered 262,144 marks, and by 1,190 s had begun to forget, but not the same ones.
For a payslip that only the gateway knew, a key node read the block again. That pushed out some 340 other marks, so more blocks had to be read. The wants that waited for them held all of the stream's credit.

A gateway now keeps a quarter as many marks as a key node (`fa3c1c7`), and a key node reads no block if only the grant is missing (`d71e4d7`).

## Two faults of the benchmark

- It verified statements and payslips in one queue, where a payslip once waited 20 s. People have devices of their own, so they are apart now (`51c4ab9`).
- Three cores are too few for an operator at the peak, even when the pad only waits. One that we looked at kept its slots 90% busy, and the two slowest fell 500,000 operations behind the rest. With six bad operators, the slowest decides.
  We take that for the reason why payslips took 28 s before they stopped. The next run gave them five cores.

## The second run: no collapse, and slots that stand idle

`6af079a` ran on 39 other machines, slower ones, with five-core operators. The backlog cleared by itself soon after the rush, and a key node used under a third of its share of an operator.

| | Payslip p99 | Statement p99 | Drain |
|---|---|---|---|
| The limit | 9 | 82 | 30 |
| [The run](../results/round-3/payday-quarter.json) | **17.6** | **239** | 15.2 |
| The scheduler's simulation, with all 96 slots | 8.0 | 73 | |
| With 93 | 9.3 | 110 | |
| With 90 | 11.7 | 148 | |
| With 84 | 16.1 | 230 | |

In the rush, payslips alone need about 85% of the slots, and statements get what is left. So a small loss of capacity multiplies their wait. The operators kept their slots 85 to 97% busy, with half of their cores idle,
and the slowest one decides. The simulation with an eighth of its slots taken away gives nearly what we measured.

Slots stood idle because the coordinator hands out no job while it takes in a block, and each slot had only the job that it was running. It now first gives them work for as long as the last block took (`594281d`).
To keep such a queue all the time would delay every step of a payslip. In a short rush on the same machines, seven operators with the change were **96.2 to 98.1%** busy, and seven without it 90.1 to 95.4%.

**The quarter was not run again with that.** By the table, it would still narrowly miss for payslips, and clearly for statements. Workers on other machines get no such reserve.

Two other things were short in that run. The two-core gateways fell behind, with up to 54,000 callers seen at one gate, and old values then took 60 s. And the one machine that verifies all statements had a queue of 27 s at p99.

## Wrong guesses

We first blamed the gateway's lock, then the operators' processors, then their bound on memory. Each fitted some of the numbers. What settled it was to look at the sockets and counters while the network was stuck.

## What remains

- **An operator that restarts during a long rush is not back in seconds.** Checkpoints were then 350 blocks behind, and it reads all of those before it works. Four bad operators, on three cores, took about 65 to 75 s.
  One that was wiped after the rush, at 9.6 million operations, was at the head within the first few seconds, and took 1.2 GB.
- Wants for operators have no window. When a key node has used up its share, its fetches wait behind megabytes of wants.
- While operators are at different places in a backlog, key nodes keep asking them for proofs that cannot exist yet. That takes a fifth of an operator's core.
- A bad gateway can still make a key node read old blocks, and so push out its marks. (Since [fixed](bugs/old-blocks-push-out-marks.md).)
