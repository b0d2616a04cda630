# Two bad gateways in under a second

2027-01-04. **Superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md).**

A client used to stay with one gateway until a time-out. A silent gateway cost 4 to 9 s, and one that reported believable stages cost 12.6 s
([separate-people.md](separate-people.md)). No time-out can be short, because an honest gateway also says "not final" for six seconds.

## Options

These costs are worked out, not measured.

| Option | Lost to two bad gateways | Cost when nothing is wrong |
|---|---|---|
| The client follows the ledger, and moves on when a gateway is late | Two rounds, and two blocks on the ledger way | Every reader polls the ledger. A false "computing" still cannot be told from a true one. |
| Ask all three at once | Nothing | Three times the calls to key nodes, and two replays of each request on the ledger. |
| Ask the next after 300 ms, and nothing else | 0.6 s | The same as asking all three, for every request that waits for finality. |
| The same, and later gateways stand by until the next block shows the request | One or two blocks on the ledger way | Two idle long polls. |
| **The same, and later gateways look in the ledger's pool** | 0.6 s, so the same block or the next | Two idle long polls, and a reading of the pool every 100 ms. |

We chose the last. The fourth remains as the fallback for a ledger without `txpool_contentFrom`. The bundled ledger gained that method.

## Measured

Single runs on one 32-core machine that other work had overloaded (load average above 200), with a pad that only waits: 300 payments, and 120 reads a second of which half
go by the ledger. One key node lies and three withhold, so exactly nine are honest. Every reader is new. Neither run had a violation. Both came before the rule on congestion below.

| Seconds, p50 and p99 | Three honest gateways | One stalls and one withholds |
|---|---|---|
| Payslip after finality | 0.09, 0.30 | 0.34, 0.70 |
| Payslip | 6.60, 7.29 | 6.88, 7.68 |
| Old value | 0.10, 0.40 | 0.39, 0.87 |
| Slowest hundredth of all reads, which go by the ledger | 7.16 | 8.28 |
| Submissions for 1,680 requests on the ledger | 1,680 | 1,680 |
| Replies with shares for 3,690 requests | 3,732 | 3,690 |

On the ledger way any delay costs a whole block when it crosses a block's end, which is why the tail there is a second longer and not 0.6 s.

## Hedging feeds on slowness

Two runs of `flood.toml` met load averages of 400 to 900, and say nothing about the rate that a quiet machine holds. They did show the design's weak side. Once every read took
over 300 ms, clients called all three gateways, which sent 155,000 replies for at most 123,000 requests while the starved clients had verified only 30,000. A small run at a load average of 700 submitted
2,923 times for 1,680 requests. Two rules limit this for old values: calls for standbys are fewer and smaller, and a standby holds back for three times the median of its own reads. The second rule has a unit test, and has not
been measured under load. Nothing limits the repeated submissions but the gas budget.

## Why recovery from an outage was slow

We found these by reading the code. Their shares of the 55 s were not measured.

- Each key node had one queue in order of arrival, so a payslip stood behind 24,000 other reads. Payslips now have calls of their own.
- A gateway threw away its eight answers 5 s after handing them out, and fetched them again, though the reader had kept them. It now fetches only what the reader lacks.
- Every 10 s a client moved to another gateway, which screened the request and fetched everything anew, and every 2.5 s it polled. Now it stays, and polls every 9 s.
- Requests for a dead key node went round in full calls, in the slow queue for unfinished handles. Now a dead key node gets eight at a time, and the backlog waits in the fast queue.

## A lying key node

A wrong share among the first nine fails the batch check, and the reader then checks each share alone. A new reader cannot know whom to leave out, and a gateway cannot open shares.
So readers report signed lies, and the gateway lists the reported nodes last. A report cannot be checked, so it changes only the order and a short wait.

## What we got wrong

- We dropped the growing time-out, since no request waits for a time-out any more. The fault test in which the only live gateway is five seconds late then never got an answer. The grace doubles
  again. Reading that path also showed that a screening ended with its poll, so a very slow ledger would have let nothing through.
- Two copies of a request with different lists were first joined and then told apart. Screening each call by itself, before it joins anything, needs no such rule.
