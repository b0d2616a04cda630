# A benchmark that keeps up

10 January 2027.

## The problem

Both [national runs on tables](national-on-tables.md) named the benchmark as a bottleneck, although its machines were half idle. They also recorded no honest node, and spent seven of their 16 minutes on set-up and the check.

## The flood

`flood` and `load` were one fault, since the flood's schedule runs on the flood's threads. Those were four, for eight cores. A profile in [the run across regions](national-across-regions.md) showed each at 54% while the host took the rest, so they were full. Work waited up to 19 s for them, only once 100,000 readers on a machine were retrying.

- The flood now has a thread for each core, which gives way slightly to the payslips' threads.
- Every poll of every reader locked one shared token, which ends the load. Each now has a token of its own. That was found by reading, and not measured.

[The next run](national-with-faster-nodes.md) named no bottleneck, with a p99 of 0.03 s. But it had no storm of retries either, so it does not show what these gain.

## What people share

| Shared | Verdict |
|---|---|
| One limit of 64 calls to the ledger | Split: strangers and employers now have their own. In a `storm` on three cores, 223 of 240 fundings never ended, while thousands of strangers checked their denials. That this was the cause is a guess: 240 overlapping fundings without strangers all ended, and so did all of the same seed afterwards, but with faster nodes too. |
| A window that held calls back from a slow gateway | It was new in the client, and 100,000 separate readers would have paced each other by it. Real ones cannot, so the defence moved to the gateway. |
| The final block that a permit names | Renewed every ten minutes. It must be under two hours old, so near the end of `payday-full` all waiting readers would have been refused together. That was found by reading. |
| Three of the six gateways, for each shard | Kept, though real readers would know all. It [may have cost old values their limit](national-with-faster-nodes.md#why-the-last-were-last), and a workload is not changed after a miss. |
| Sockets to the gateways | Kept, since a flood's 100,000 waiting readers would need 300,000 files on each machine. Payslips do not share the flood's. Cold readers, who have their own, took 0.2 s longer at the median and 0.4 at p99, most of it to find their payment. A layout's `own_connections` gives everyone their own. |

## Recording honest nodes

A front is a proxy, and takes up to 0.4 cores of its node's machine. The limits count key nodes' cores, so fronts before all 13 would change the result.
`record_only` names a sample of nodes. That still tests both promises: a share must be allowed and final whichever node gives it, and with six operators bad each share needs the vote of every recorded one.
Spares are always recorded. The checker credits an unrecorded first holder with any vote, but knows nothing of an unrecorded spare, and would have accused the key nodes.

## Set-up

It took 297 s, mostly with idle machines, and now 203: one run each, on different hosts.

| Change | Its step, before and after, in seconds |
|---|---|
| A mirror passes on four times as many of the registrar's calls | Starting and quotas: about 60, and 53 |
| Twice as many firms are deployed at once | About 45, and 21 |
| Bonuses are proved while firms hire, and large machines hire 10,000 a second, not 6,000 | About 150, and 118 |
| The run's quotas are sent while operators accept set-up | About 45, and 11 |

The earlier times are read from the samples. With regions, the links may be lifted for set-up: 25,000 quotas took 136 s while they were on.
Saving the ledger took 51 s and the check 38. The check needs only the lead, so the other machines can go once it has saved.
