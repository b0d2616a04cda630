# What a read costs with a connection of its own

2027-01-08

**The problem.** The benchmark's people share sockets, in plain HTTP. Real ones each open a TLS connection, and nothing said what that costs a gateway.

| Option | Verdict |
|---|---|
| A proxy in the benchmark that ends TLS | Its time would count as the fronts', and the gateway's own accounting of connections would be left out. |
| Every reader starts cold | That adds the checks of the network and the firm on the ledger, which are not the question. |
| **Gateways serve TLS, and each person's client has connections of its own** | Chosen: `veilpay-lab costs --tls`. |

## What it found

The first runs fell far behind at 600 old values a second, and one ran out of its 20,000 open files. A read cost the gateways 5.7 to 9.1 ms. I blamed the crowded machine.
But a profile had half of a gateway's time in P-384. Our version of rustls offers that first for the key exchange, and rcgen's certificates use it too. ring has only generic code for it.
Clients now offer X25519 first, and the benchmark's certificate is P-256. The rest of Veilpay rests on curves of that strength already.

| An old value, at 150 a second | All gateways | The reader |
|---|---|---|
| P-384, a release build that fell far behind | 9.1 ms | 10.3 ms |
| X25519 and P-256, a debug build that kept up | 3.5 ms | 3.4 ms |

Each is one run on eight crowded cores, and the two changes were not measured apart. Neither is a figure to size by: the rates of `flood-x4` and `payday-local` need the whole machine, and have not been run this way.

## The fronts

They cost about 1,190 us for a payslip, against a goal of 700. A profile at `payday-local`'s rate had 31% in the kernel, 17% in allocating and copying, 15% in hash tables, 11% in tokio and 7% in encoding.
Each message went through three tasks and was encoded again, and each operator's front kept its last 32,000 votes whole.

Now one task carries each direction, an unchanged message leaves as the bytes that came, and the tables keep hashes. These were not timed apart.
Waking at a beat would save more, but it would batch the nodes' messages for them, and flatter their costs. It was not built.

- **In `payday-wide` the fronts took 0.46 to 0.49 cores, where they had taken 0.53 to 0.65.** Those are [three runs each](baseline.md#against-the-first-version-and-the-first-release), not in turn, and other changes lie between them.
- **The goal is not shown to be met.** One `costs` of 24 s at `payday-local`'s rate gave 1,480 for a payslip and 426 for a statement, against 700 and 1,500.
  It had 16 cores of a machine whose other half was building, and gave operators 8,484 and -1,712. An unread payment costs the fronts 3,200, so a drift of a third between two runs is larger than the goal. The command needs a quiet machine.
