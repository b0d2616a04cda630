# Attacking the read path

2027-01-05

An independent review read the new proof and attacked the new read path. It found no wrong plaintext, no share that the access list or finality
forbids, and no panic. It found five ways to delay or refuse reads and a timing leak, which are fixed, and one more way to delay reads, which remains.
Attacks ran against the state machines, the client and the contracts, and never against a whole network. Waits are on a virtual clock.

## What broke, and is fixed

Each has a test in its commit. All but the last were seen to fail before the fix; the last was shown by its gas.

| Who | Attack | Before | Now | Commit |
|---|---|---|---|---|
| An insider | Padded reads that the gateway takes for payslips and the key node does not. Their credit came back at the slower class's pace, and the stream's window drained into them. | 250 held up 8,000 payslips for 76 s as best effort. As covered reads in a backlog it was 1.7 s, or 10 s if the covered stream had connected first. | Under 1.5 s | `eb7468c` |
| A bad gateway, with one key node silent | It holds payslips that it has seen open at an honest gateway. Without a 13th answer they never end. | With 50,000 held, a new payslip was told to stay away for 62 s. | Requests that have had nine answers for 5 s give way first. | `8a8b506` |
| A bad gateway and bad key nodes | Wrong, signed answers are piled up before finality. Both collectors tried them all ahead of the right ones. | 61 rounds of verification for one call's 60 lines | 3 | `dd0ee28` |
| Six operators | They reply to a fetch at once, with other handles. Those counted as right, so they stayed the first to be asked. | 230 ms for every read | Under 100 ms after the first | `11fd9de` |
| A stranger | Junk handles that claim no limbs cost nothing, so a screening held many more of them. | 45 million gas, against 5 for honest ones and a common cap of 50 | At most 103 such requests, where it was 512 | `2fdaaef` |

The first test plays the gateway's part itself. By the code, an insider causes the disagreement by spending a mark's four reads at the key nodes directly,
or with an earlier grant from a contract without a quota, which only the key node has cached.

## A gateway could time the decoding

The reader hung up once it had the plaintext, and a folded limb's search grows with the amount. In TypeScript, limbs of 10^3, 10^5, 10^6, 10^7 and 10^9 took
1.3, 2.4, 9.6, 62 and 490 ms (one run, in that order, as the table grew). Unfolded limbs say much less about magnitude.

Both clients now hang up when nine shares have verified, and search afterwards. A search in constant time would have cost every read the worst case.
Each client has a test that holds the decoding back until the gateway has seen the hang-up, and both failed before the change.

Changing the order was not enough in Node. Its `fetch` connects again after an abort, on the event loop's next turn. With 400 ms of work straight after the abort,
a server in another process saw the close after 9 ms, but the new connection after 416. With one turn of the loop in between, it saw them after 4 and 7 ms.
So the engine that runs on the caller's thread yields before it decodes. Browsers were not measured.

The price is that a read queues once more for a thread, which was not measured either.

## What remains

1. **Old payslips can be replayed as payslips.** A request keeps its class and is free of its reader's allowance until it expires, an hour later. So a bad gateway
   can bring those that it has seen to an honest one again and again, in the victim's own flow. In a trial, 200 that had each been served five times, 500 blocks before,
   all stood ahead of a new payslip. The queue is bounded by the class's memory, about 50,000, and when it is full of them new ones are refused. A fix would end a mark's
   standing some time after this gateway first served it. Counting the times would not do, since the attacker could use them up before the reader comes.
2. **A gateway can time what follows a decoding.** A read that an application starts once it has a value comes later for a larger one. So does the hang-up of
   another read whose verification waits for the thread that is decoding. [cipher.md](../docs/cipher.md) states both.
3. A stream's debt to another class is paid only from what that class's own stream leaves. By the code, an insider can keep that debt full through a backlog, and an honest
   read that the two nodes class differently is then shed and asked for again until the backlog ends. This was not run. (It has since been run, and [fixed](bugs/insiders-debt.md).)

## What held

- **The proof,** by reading. A node's weights hash the request, every handle, digest and fold, its index and key, and all its own partial decryptions. Both equations are checked.
  Rust draws the batch's weights from every challenge and response, and TypeScript at random. The nonce hashes the statement and the secret. Among nine verified shares
  one is honest, and it binds the ciphertexts, so eight liars change nothing.
- **The fold,** by reading. Its bound is the exact worst case and at most 2^36, so a legal handle always decodes, to one value. Its partial decryptions are linear
  in the unfolded ones, which the reader may have anyway.
- **Framing,** by reading. Both collectors blame a key node only for an answer that it signed, and the signature covers the request, the ciphertexts and the sealed bytes.
- **The key node** took 90,000 random steps with tiny bounds: wants for any block on any stream, cancellations, claims, reorganizations and bad operators. Nothing panicked,
  and every answer named a final block that allowed it. A first, stricter check did fail: a node that has confirmed a grant also serves a request that does not show
  the grant's list. The reader holds that grant, so it is no leak.
- **The gateway** took 200,000 random steps, with unasked and repeated pushes, failed screenings and batches, expiry and reorganizations. Nothing panicked, and nothing stayed open.
- **400 requests with 32 junk lists each.** No message passed its bound, and a payslip reached the key nodes at the next poll.

The operator's subscriptions and the sockets under the streams were read, and not attacked.

## The gate

2027-01-05

A second independent review attacked [the gate](gate.md) and the other changes of `79d7d53`. It used a real network of four key nodes, with one gateway on two cores, built for tests and not for release.
The machine was busy, with a load average of 57 to 290, so only the ratios mean much. Each figure is from one run. The attacker kept a fixed number of calls in flight, on 16 HTTP/2 connections.

`6af079a` followed the review's proposals for the first two findings. The third is documented, and not fixed: an attacker with many requests would get round a bound on each.

### A stranger can still slow payslips

| The stranger's calls | In flight | Refused each second | Median of nine payslips, ms |
|---|---|---|---|
| Forged | 1 | 5,300 | 40 |
| Forged | 16,000 | 12,700 | 50 |
| Forged, and naming somebody's marked handle | 4,000 | 23,500 | 186 |
| The same | 16,000 | 22,300 | 676 |
| A body of one byte | 16,000 | 49,000 | 329 |

The gate does its work for those who must stop at it. But marks are public, and a forged call is no read, so one mark lets any number of calls pass. Checking for that would gain little, since a malformed call is
nearly as good: whoever is refused at once comes back at once. The review proposed that a refusal should need a turn too. That would not stop a caller who never waits for a reply.

### Two bad gateways and a full gate keep a reader out

The gate was made small, with 4,000 places. Forty honest calls were made with each number of other gateways named.

| Forged calls in flight | None named | One | Two |
|---|---|---|---|
| 2,000 | All served, within 0.25 s | All, within 5.3 s | All, within 10.2 s |
| 12,000 | 29 served | None | None |

A hedged call stands last, and the last is the one that a full gate refuses. The reader comes back with the same number for as long as the bad gateways hold their calls open.
The review proposed to refuse by the order of arrival, and to use the set-back only for the order of serving.

### Copies of one request can fill the server

The pool bounds requests, and not their callers. With one key node down a reply never ends. Of 17,000 copies of one call, the server held all the 16,000 that it had been given room for, and then refused payslips from
the same address. By the code, a caller from another address would have had the attacker cut off. So this matters behind a proxy. The review proposed a bound on one request's callers.

### What was fixed

- **A copy of a call moved its request** out of the backlog and back, and a flow with no other request lost its place each time. A bad gateway could so keep a small tenant behind a large one for as long as it liked (`398062d`).
- **The simulator never asked only a threshold first,** in any of 300 seeds. It now ends with a crowd in 43 of them, and 39 of those fail if the other key nodes are never asked. The crowd's first draft allowed 200 s, and three seeds took longer.
  In each, a needed key node had room for one request, and was asked for the others every 16 s. Such seeds now get 16 s for each read.
- **Two bounds had lost their tests,** as [the check of the tests](checking-the-ported-tests.md#the-fourth-replacement-of-final) tells (`19a3a3c`).

### What held

- **Slow readers.** 10,000 callers with a window of one byte, who never read, took no turn away. That rests on the HTTP library, which goes on polling a reply that is waiting. If it stopped, the turn given to that reply would be lost.
- **Large bodies.** 1,000 forged calls in flight, each with 32 full lists, left the gateway at 88 MB, and the median payslip at 46 ms, or 76 if they named a mark. By the code, what waits at the gate counts against the server's bound on bytes.
- **Four key nodes with endless credit that answer nothing** are always among the first nine. The other nine still served as many requests as each had credit for.
- **Hang-ups and wake-ups** were only read. No lost wake-up and no deadlock was found.
