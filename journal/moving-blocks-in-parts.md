# Moving blocks in parts

**The problem.** An independent test of `45467612` put three replicas 80, 140 and 200 ms apart, under payday's mean of 200 payments a second. Most figures are single runs.

| Link | What happened |
|---|---|
| CUBIC, no loss | Blocks came every second. |
| CUBIC, 0.5% loss | Gaps of up to 31 s, and a payslip p99 of 151 s. A replica that had 32 MB to copy kept 0.3 MB after 100 s. |
| CUBIC, 1% | The chain stopped until the loss ended. |
| BBR, 1% | Gaps of up to 2.3 s |

An append had 5 s and a second for each 2 MiB, on one connection, and then began afresh. Catching up and seeding did the same. And a late block made the next larger.

| Option | Verdict |
|---|---|
| A deadline on silence, on one connection | The chain would crawl for ever. By the usual estimate CUBIC carries about 0.2 MB/s at 80 ms and 1%, and the load needs 1. |
| BBR on the socket | Measured above, and the best for one connection. But a process may choose it only where the system allows, it ends at a proxy, and it resumes nothing. A system that has it by default still gains by it. |
| QUIC | It brings its own congestion control, but needs a UDP port, and passes no HTTP proxy. |
| **Parts over 32 connections** | Chosen. It needs no setting, multiplies what CUBIC carries, and resumes. It takes 32 shares of a congested link. |

Only the last was built.

**How it moves.** A part has 32 to 512 KB. The one that completes a request brings its answer, so a block takes no further round trip. A part that takes twice as long as the others is sent again beside the first. After a silence or a failure, one part goes at a time, and each arrival adds another. Otherwise 32 parts on a narrow link would all be late together. A transfer ends after 5 to 30 s more in which no part moves, and only then is its progress lost. A seed whose source is gone still starts anew from the other.

No part exceeds nginx's default limit on a body, so the trial call that warned of that is gone.

**How large a block gets.** No more than the last ones showed that the link carries in 2 s, and at least 1 MB. A small block that is late says nothing of the link, and changes nothing. A block that was filled to twice that while its parent was late is filled anew.

**Measured,** on four busy cores with a development build, one run each, over CUBIC:

- At 1% loss, where the chain had stopped, payslip p99 was 10.1 s, with no violation. A watcher on the same cores saw no new head for up to 6 s, after which several had come.
- At 0.5%, the replica that never came back copied 32.7 MB and was ready in 6 s. Its region received 35 MB.

**Not measured:** what parts cost a national payday on one LAN.
