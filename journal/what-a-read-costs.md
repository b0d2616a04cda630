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
