# Sharing the ledger's port

2027-01-04

**The problem.** An independent review stopped every payslip in two ways, with no account. One connection opened 65,560 HTTP/2 streams and sent no body, and everyone
else got status 429. And twenty batches of 40 `eth_call`s that loop made `veilpay payslip` time out. Both had one cause: whatever was scarce went to whoever came first.

## Requests

The server that all roles share already cuts off an address that crowds out the others, at 131,072 requests. But the ledger had an older budget of its own behind it, 1 GiB at 16 KiB
a request. That ran out at 65,536, so the server never saw a reason to act.

| Option | Verdict |
|---|---|
| A shorter time-out for a request's body | It only raises the attacker's rate, which was 44 KB/s. |
| A share of the ledger's budget for each address | A second copy of what the server does. |
| **Delete the ledger's budget, and give a connection 256 streams** | Chosen. The bound on streams also protects those who share the attacker's address, as everyone behind a proxy does. |

Two more budgets were of the same kind: 4,096 WebSockets, and the replies to unfinished batches. The server sees neither. For both, an address may hold no more than it leaves free,
which needs no number to be tuned. The price is that one address gets only half.

## Threads

Turns by address are not enough when the victim shares the attacker's address. Nor does a lower limit on time help, since estimating a large pay run needs the time.
So a simulation is treated as the producer treats a transaction: it gets a first try of 10 ms, and if that is not enough it starts again in a second queue. In each queue, addresses take turns.
A long honest call wastes its first try.

The tests count how many of the 160 looping calls ahead of it a call has to wait for. Before the change, a short call waited for 115, and a long one from another address for 150. Both must now stay under 80.

## What still works for an attacker

- Many addresses get many turns.
- At the victim's own address, 512 connections fill the server, and so does a gigabyte of replies that are never read. Long calls there still wait behind those that loop.
- Transactions that reach a replica are checked in the order of their arrival, not in turns.
