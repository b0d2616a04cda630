# Direct reads, and sharing a node's time

2027-01-04. **Superseded, but for reading without the ledger, by [reads-that-cannot-collapse](reads-that-cannot-collapse.md).**

**The problem.** Every read took 7 s, because its request had to reach a final block. And nothing at a key node or an operator was shared: requests were sealed in order of
arrival, and callers were told apart only by address. A reader of 32 wide handles took the payslip p99 to 38 s, and a peer that kept asking for proofs took it to 19 s.

Figures marked † come from a 32-core machine that was shared with builds and other networks, at load averages of 300 to 700. They are CPU times and counts. No wait
that was measured there means anything, so none is quoted. Only the chosen designs were built, and the figures for the others are arithmetic.

## Direct reads

**A cache of grants, not an index.** An index of payday's 33 million grants would take gigabytes, and a replay at each start. Asking the ledger about every read would
cost it 13 calls for each, and could not seal early. So events fill a cache, and a miss asks the ledger at the hash of the node's finalized block. The cache is keyed as the
contract's storage is, by reader and list, which makes a payment one entry and not 14.

**One way out.** Both kinds of request become the same entry, with the block that allows it. A revert removes every entry at that height, and `KeyNode::release` compares
that block with the finalized one. Three things that looked harmless were not:

- The block is signed, so an answer that was being sealed during a reorganization must not be filed under the request's new block. Each job carries a ticket.
- One request can come both ways, allowed by different things. The way is part of its key.
- The lists are not signed. A refusal that was cached by id would let a gateway strip them, and so block the request at every key node.

**Old handles are pulled from all operators at once.** A proof from one operator would be fewer calls, but costs a whole tree, and a young handle has none.
On the virtual clock, an old value is ready within 500 ms with six operators silent, lying, corrupting bytes or holding them back. The last needed hedges that double:
with one more source every 250 ms, six such operators cost 1.5 s.

**What that costs operators.** A request on the ledger made each operator vote once, for all key nodes. A direct read makes it look the handle up 13 times, at about 10 us
each†. Under overload, key nodes also saw no new votes and asked for proofs, which added to the overload: hashing trees was up to a fifth of an operator's CPU†.
Operators now remember digests and trees for four seconds, so the 13 key nodes share one lookup.

## Who goes first

**The order must not depend on arrival.** Round robin among grantors looks fair, but with many small grantors it is the order of arrival again, which differs between nodes.
Ties are broken by request id instead, for serving and for shedding. A test gives nine nodes the same 300 requests in different orders, with room for 100, and all serve the same ones.

**"Marked" is not enough to mean "payslip".** Last month's net pay is marked too, so a flood of old values would have had the payslips' priority. A mark is good for four reads.

**Best effort has a fixed rate, not the idle time.** Idle time at a key node is not idle elsewhere: every answer costs a gateway and the operators something, and processes may
share a machine. The reader attack asks for 194,000 limbs a second, about ten cores at each key node, and gets 4,000.

**Pulls are shared like sealing.** A full pool of junk, asked about every 4 s, would be 131,000 questions a second from each key node.

## Why an outage lasted so long

Twenty seconds of `outage` leave over 24,000 requests, of which one in twenty is a payslip. The [baseline](baseline.md) made 2,056 decryptions a second while about 1,250 more
arrived, so that backlog takes 30 s to clear, close to the 39 s that were measured. Payslips stood in the same queue. The causes below come from reading the code.

- A restarted node took old requests back in the order in which they were asked for, and at 4,000 handles a second at most.
- The five restarted nodes each got the backlog in their own order, and a request needs two of them. So early on, most of their work completed nothing.
- A node that starts at the finalized block cannot know which handles were marked while it was away.

Now a node reads its last 64 blocks first, payslips have their own lane and no rate limit, and all nodes clear the rest in one order. On the virtual clock, payslips are ready
within 500 ms behind a backlog of three seconds. The one run of `outage` on the shared machine starved the benchmark's own clients before the fault began, and shows nothing.

## Callers

| Option | Why not, or why |
|---|---|
| TLS client certificates | They end at a proxy, and every party would need a second key. |
| A signature on each call | About 80 us a call, and it still needs a defence against replay. |
| A signed token that names the callee and expires | Chosen. It is checked once, and is worth nothing at any other node. |

**Charge what a call took.** A price list for calls would be wrong as soon as the store or the batches changed. Each call is timed on its thread's CPU clock instead, and paid for afterwards.

**An overdrawn caller waits even if the node is idle.** Taking turns alone protects latency, but lets five pesterers keep every serving thread of every peer busy.
My first allowances were still too generous: the pesterers and strangers could use 0.8 of a core at each operator†. They now add up to 0.45.

**Waking only those who wait.** Every held call used to look over all its requests whenever any answer was made, up to 100 times a second, under the node's lock.
Calls now register by request.

## Left open

Shares are no cheaper. Sealing took 0.42 ms of CPU for each request of the flood†, and the rest of a key node's work up to as much again, so four cores will not reach 10,000 a
second for handles that are not cached. One proof for a whole request would save about half of the 136 us for each further handle, and so nothing for the flood, whose requests have one.
