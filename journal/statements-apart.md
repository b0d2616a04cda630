# Old values behind statements, and what a key node costs

2027-01-08. It follows [lists-and-paths](lists-and-paths.md). The machine was shared and overloaded throughout, so each figure is a single run, and **no wait was measured.**

## Where old values waited

This is read from the reports of `85dd1616` and `a4080668`, and from the code.

| Scenario | What the report shows | Cause |
|---|---|---|
| `flood-x4` | 11,000 readers waited while the three pools held under 2,500 requests. 30 of 32 cores were busy. | The queue was before the pools or at the readers, and not at key nodes. |
| `payday-local` | Nearly all 32 cores were busy in both spells, 12.6 of them with key nodes. | A full machine. Slow readers then hedge, and so there were 12.3 wants for each request. |
| `payday-quarter` | Spells of 1,500 statements a second | Four queues that old values shared with statements, below |

I had guessed at hedge timers behind bad nodes. Neither local scenario has a bad key node or gateway.

The four queues were a key node's outcomes, the socket with its megabytes of buffers, the credit, and the gateway's gate, where replies went before any call.
A key node whose workers were 80 statements behind gave each gateway 7,800 limbs a second. That is 350 old values, where 670 came. Which of the four mattered most was not measured.

| Option | Verdict |
|---|---|
| A fourth class | Not built. Operators' lists and streams go by class, so two pools would each count the same votes. |
| A fair queue of outcomes, and a window of acknowledged bytes | Not built. It needs a new message, and a window that is short on a slow gateway is too short for a long link. |
| **A second covered stream, with a budget of its own** | `f37d968e`. No message changes. |

In `a_crowd_of_statements_does_not_slow_the_credit_for_single_values`, a key node that is over 10,000 statements behind takes 800 single values a second, and answers the last within half a second.

**The price.** A tenant now has a turn on each of the two streams, and a gateway has twice the covered budget. That a tenant gains no work by asking for both widths rests on the key node's queue for its workers alone.

## Bytes between gateway and key node

An old value's want has about 1.5 KB: the request with its grant's list, the ciphertext, and the path, a third each. These were worked out, and not built:

| Option | Why not |
|---|---|
| Only the hints of the ciphertext | The digest is of all of it. |
| The list's hash | The key node must see the handle in the list. |
| The top of each path once for a stream | It saves about 15%, and needs a cache that both ends keep alike. |
| Key nodes fetch old values themselves | Operators would do nine times the work. |

So **a want is no smaller, and there are fewer** (`ca6f86df`). A statement goes to nine key nodes, of which one sends the ciphertexts. Every gateway draws the same nine from the request's id, and a hedged old value too goes to nine.
With 1,800 payments in 16 s, six bad operators, and ten crowded cores:

| For each payment | Before | With `f37d968e`, `ca6f86df` and `a73bcd28` |
|---|---|---|
| Gateways receive, from everyone | 104 KB | 53 KB |
| Gateways send, replies in JSON included | 117 KB | 86 KB |
| Wants for each request | 19.3 | 13.8 |
| One key node, above idling | 1,480 us | 1,170 us |

Only `ca6f86df` changes the bytes. The first run was slower and so hedged more, which overstates its gain. By the sizes, a statement's answers went from about 65 KB to 32.
A bad key node among the nine costs a statement 150 ms, or a fortieth of its wait.

**Overload still makes more work.** With 1,000 old values a second on about four cores, waits passed the 5 s by which a hedged call stands back, and there were 32 wants for each request, before and after.

## A key node's time

The profile is flat. For payments, operators' lists take 25%, sealing 15, wants 9, polling 6 and blocks about 8. For old values, sealing takes 23% and recovering signatures 17.

| Change | By itself |
|---|---|
| Doubtful votes are kept by pages of eight, and a vote's ballot is looked for first (`a73bcd28`) | Counting a vote takes 206 ns, where it took 275. Checking it takes 758, as before. I had expected a third of the total: the first profile was of starved processes with cold caches. |
| Old values go every 20 ms, and credit waits up to 50 ms for an answer (`c5c69dbf`) | Not measured. At first that credit could wait for ever, and the simulator said so. |
| An operator's stream is charged only for what is of no use (`1f19120c`) | Not measured. By those costs, its 6% of a core was about 5,000 payments a second, which `national` exceeds. |

Recovering signatures on the lanes would save about a tenth for an old value. It is still not built, since it decides access.

## Memory

`cargo run --release -p veilpay-keynode --example soak` puts 1.5 million payments and 2.4 million old values through one machine, with no sockets, follower or sealing. In MB:

| Half hour | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| At the end of its rush, with 47,000 requests waiting | 909 | 947 | 956 | 971 |
| At its end | 631 | 659 | 671 | 682 |

Nearly all caches are full after half an hour. The further 12 MB in each were not traced. They would take days to reach the limit.
