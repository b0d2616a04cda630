# What a ledger node can hold in memory

The manual gives only the total. This is the sum, as it was worked out for 45467612. Blocks that wait for [witnesses](witnesses.md) came later: at most 256 MiB of transactions and receipts, at the same 7 bytes of memory for each.

Callers' connections, requests and replies add [at most 3 GiB](../docs/capacity.md#what-callers-can-make-a-node-hold). The result of a search, or a block's receipts, is charged while it grows, and the call fails where the room ends.
Such results of more than 1 MiB have five eighths of `--buffered-mb` among them, which one of them may pass. When that is used up, [the same rules](../docs/capacity.md#what-callers-can-make-a-node-hold) decide which gives way.
Each counts with the length of its text until its reply has been sent, whether plain, compressed or on a WebSocket. They are kept in pieces, and so take little more than they are charged.
With default settings, 16 connections that search for 130 MB of logs and never read [take a node to 1.3 GiB](bugs/unread-searches.md).
Any other result is charged once it exists, and until then it is bounded by the number of threads. The numbers of threads are for eight cores or more, and shrink with the cores down to two. The size for reads was measured on blocks of 32 MiB, tripled, and rounded up.
The others are worked out from it and from the limits above.

| Threads | For | The most that each holds |
|---|---|---|
| 8 | Network IO | 0.1 GiB for a request, or 0.3 GiB while it joins a batch's reply |
| 8 | Transactions that are sent | 0.1 GiB |
| 8 and 5 | Short and long `eth_call` | 0.2 and 0.5 GiB |
| 8 and 8 | Reads, and raw receipts | 1.2 GiB for a full block |
| 5 | Searches, and a block's receipts | 0.5 GiB for one block and the logs of one transaction |

The last reply that is let in may pass the limit, for which the sum allows 1.2 GiB. So callers can add at most 34 GiB in all. Most of that needs full blocks on the chain, which any funded account can help to make.

Beside that, the index has a cache of 128 MiB and a filter as large, the pool holds its 512 MiB of transactions, and blocks stay in memory with their raw receipts, at up to 0.7 GiB for a full one. They are the newest 15, up to 17 that slow subscribers and running calls still keep,
and the last 16 old ones that were read whole, or one full one. With full blocks all of this is 25 GiB, so **the whole process can take 59 GiB**. That assumes a machine that keeps up. An index that is behind keeps up to 32 blocks more,
and a call keeps the 15 that were newest when it began, which adds to the 17 if it runs for longer than 17 blocks take.

These totals are sums, and no attack has come near them. The worst played nine kinds of call at once over blocks of 32 MiB, from thousands of addresses, for two minutes. **The process peaked at 8.9 GiB** after 20 s, and then stayed below that.
[The journal](bugs/uncharged-searches.md) describes it. It was measured before long results had a bound of their own.
