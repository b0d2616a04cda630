# One gateway at a national payday's rates

2027-01-08. [The second national payday](rehearsing-payday.md#the-question-for-a-second-national-payday) collapsed with its gateways half idle. Old values gave way first, and payslips once there were more callers than places.

## How it was measured

[`make bench-gateway`](../docs/gateways.md#measuring-one-gateway) with `--seconds 15`: one gateway on eight Zen 5 cores, and the rig on eight more. Builds kept the machine's other 16 busy. Every row is one run: old and new were not timed in turn. The new gateway ran from a small program of its own, with switches and counters added.
The rig is harsher than the scenario. Every old value must be screened, readers see a block before the gateway has read it, every late read hedges, and the crowd hardly backs off. It has no tunnel, and its key nodes are never slow.

**The unchanged gateway shows both failures by itself.** Waits are p50 and p99 in seconds, a payslip's from finality.

| Load | Old value | Payslip | |
|---|---|---|---|
| The peak | 0.22, 0.75 | 0.10, 0.19 | |
| The flood: that, with 6,667 old values a second | **2.4, 10.9** | 0.14, 0.25 | Under four cores busy |
| The crowd: the peak, and 18,000 callers for 13,856 places | 20,093 of 25,005 unanswered | **19,942 of 19,980 unanswered** | |

## The flood

| Step | Old value | Calls for 128,000 reads |
|---|---|---|
| Before | 2.4, 10.9 | 327,000 |
| Screening at the final block (`95e0689f`), and cheaper fair queues (`fb703965`) | 1.7, 10.4 | 278,000 |
| Also no caller waits for the pool's lock (`ed24d397`), more turns and threads (`993de5eb`), fewer layers (`0984c11c`) | 0.09, 0.38 | 145,000 |
| Also less work for each answer (`1b7bf924`), 160 openings a poll (`b1b0263d`), and that hour's changes to wants | 0.11, 0.45 | 150,000 |

From the last of those, with one change taken back at a time:

| Taken back | Old value | So it gains |
|---|---|---|
| Screening at the final block | **0.60, 1.47** | Most of the remaining wait, and 126,000 hedged calls |
| A turn for every thread, and not every second one | 0.12, 0.55 | Nothing beyond the noise |
| No rest while the gate has a backlog | 0.14, 0.62 | Little |
| Four backend threads for two | 0.15, 0.59 | Little |

- **A verdict waited for its block.** The ledger was asked at its head, which the gateway was still reading. With full blocks that passed the 300 ms after which readers hedge. It fits the national run, where old values' median followed the rate of payments.
- **The lock** was held only 42% of the time, but for whole batches. Each call took it three times, with a turn in hand. That is the main limit by elimination: it was not taken back by itself.
- **I blamed the beat,** since a resting thread cannot be woken to share the turns. The table says that was wrong.
- The queues, the layers and the work for each answer were not measured by themselves, and together show no gain in processor time.

## Beyond its capacity

Once callers no longer waited for the lock, nothing told the gate that the pool was behind. With 13,000 old values a second beside the peak:

| | Open requests, most seen | The lock is held | Served a second, in the overload | Old value, p99 | Payslip, p99 | Memory |
|---|---|---|---|---|---|---|
| No bound | 145,000 | 91% | 6,000 | 12.7 | 0.52 | 1.95 GB |
| 160 openings for each poll, and the other changes of that step | 12,000 | 60% | 13,000 | 6.7 | 0.12 | 1.23 GB |

- Four cores under the same load got 709,000 calls. Every payslip opened, in 0.22 s at p99. But reads served fell from 8,000 a second to 3,000 while the gate was full, since receiving calls took the rest.
- **With 20,000 old values a second, eight cores left 2,230 of 19,980 payslips unanswered.** That is 68,000 calls a second. The rig's own cores and streams were full too, so the cause is not known.
  By arithmetic the server's bytes were also used up, and then a payslip on a large shared connection is shed like any other call. That was not cured.

## The crowd

| | Payslips unanswered | Payslip, p99 | On a new connection | Old value, p99 |
|---|---|---|---|---|
| Before | 19,942 | | | |
| Shortlists (`fd07bf57`), a payslip keeps its place (`c6e8878d`), and the flood's first step | 0 | 1.5 | 6.5 | 14.9 |
| Also the flood's second step | 0 | 0.17 | 0.21 | 1.2 |
| Everything but keeping the place | **16,184** | | | |

So the search in `laggards`, which the profile had pointed to, was not the cause. In a young crowd nobody lags, and the oldest connection gave way. Those were the ones whose payslips had waited for finality.

Only half of the places can be kept, or whoever has seen many payslips could leave newcomers only each other's. An address with over twice a newcomer's connections still loses one, even if all have payslips.

## Cost: still missed

With 2,667 old values a second, four threads and empty blocks, one took **307 us before, and 317 and 360 after,** against 200. That includes idling and screening each one.
The profile is flat: the signature takes about 14%, system calls 18%, and the allocator 10%. No function has over 6%.

## What failed

- **Several screenings for each poll** (`b9ca72a9`, taken back in `5d25472c`) failed four tests. A flood then waits at the ledger, where addresses take no turns.
- The test of kept places found that a newcomer was refused when all who were ranked had left (`f16d9ba6`). My first guess at its cause was another way to the same refusal, at an address whose connections are all kept (`d81a2aa5`).
- **A pool in shards** was not built. Each shard needs its own streams and credit, and turns among tenants would hold only within it. A second gateway is the same thing.
