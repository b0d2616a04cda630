# What a late reader costs

2027-01-08. [docs/readers.md](../docs/readers.md#two-bad-gateways-cost-a-quick-read-06-s) has the rules.

## The problem

When [`national` collapsed](rehearsing-payday.md#the-question-for-a-second-national-payday), one load machine held 20,000 sockets. Its readers share at most 768, and only one in 50 has its own.
We guessed that the client does not close what it gives up. `crates/client/tests/gateways/sockets.rs` counts at scripted gateways. That guess was right, but it was the small part.

| Each change by itself | Before | After |
|---|---|---|
| **Two closed connections no longer mean a proxy without HTTP/2.** Sockets of 200 reads | 186, for a minute | At most 15 |
| An idle connection stays only if its last call was served. Sockets after a hedged read | 3, for 30 s | 1 |
| The same, while sent away, or after giving up | 3 | 0 |
| `Retry-After` counts. The pause after a bare 429 or 503 that has one | 0.2 s | As asked |
| Only a client's 16 oldest reads hedge. Calls of 100 reads that are under 8 s late | 300 | 132 |
| Three gateways are enough. Calls of a read that is under 30 s late, with eight gateways | 8 | 3 |

The first feeds itself. A full gateway closes connections, each of which carried up to hundreds of calls, and each call came back on a socket of its own.
It fits what `national` showed, but that run recorded no protocol, so it is not proved there. The price is a minute's outage for a running client if a proxy without HTTP/2 is put before its server.
A client that has never had an answer still falls back at once, so a cold reader with two requests can hold two sockets at a gateway.

The 16 turns have a price too: a bad gateway can cost a read 8 s while its client has 16 older ones that wait.

The SDK had no leak. Node gives each call a socket, and closes it when the call is aborted.

Another fault needed no late reader. Every read took one fair lock to see whether the committee was due for a look, and the queue that formed during a look cleared at about 8,000 reads a second.
In `flood-x4`, 11,000 reads waited while gateways and key nodes held under 800. Reads now test the age first. That was found in the run's samples, and not timed by itself.

## What stays: a person's late read goes to three gateways

Two bad gateways may cost a read only 0.6 s, and they can say whatever two busy ones say. So a reader who knows nothing else must have called the third by then. Only a gateway can make that call cheap.

| Option, not built | Why not |
|---|---|
| A gateway's "busy" earns it time | Two liars would earn it too. |
| The head start follows the client's recent reads | A person has none, and a bad gateway could raise it step by step. |
| Hang up on two gateways, and take turns | Each turn is a new call, at the back of the queue. |
| The benchmark's people share the 16 turns | Real people cannot, so only the figure would gain. |
