# One permit for an hour of reads

Built in b79e3740 (cipher and formats), 10926977 (Rust client) and 74a6f501 (SDK, and the ports of the tests).

## The problem

Each read had its own signed request and one-time key, and each key node sealed its answer with HPKE and signed it. On `45467612` that was 20 to 23 recovered signatures for one read, across all nodes.
A payslip cost its reader 890 µs. A page asked the wallet again for every 64 handles, so a register of 10,000 took 157 prompts.
A signed request also proved to anyone what its reader had asked for, and a gateway could put it on the ledger.

## The options

A prototype measured these, mostly once, on a crowded Xeon with IFMA.

| Option | Result | Verdict |
|---|---|---|
| A permit and a session key | Reader 890 to 510 µs. A gateway's read of a known session 114 to 63 µs. | Built |
| The gateway combines the shares, under the reader's blinding | Reader 350 µs and a sixth of the bytes, but the gateway pays 138 µs more, or 1,260 for a statement. One more round trip, and no reviewed proof. | Lost |
| One proof for a batch of reads | Under 5%, computed. Nobody can check it over others' sealed shares. | Lost |
| Seal each payment once, to a standing key | Only 19% of reads repeat a handle, and sealing every payment costs 7% more than all reads, computed. | Lost |

The roofline for a reader is the check of nine proofs and the search for the value. Everything else is now nine ChaCha20-Poly1305 tags, and nine X25519 products once for a session.

## The result

One run of the cipher's `costs` example, in a test build, on a shared core of an AMD EPYC with a load of 100:

| Processor time of the reader, in µs | Payslip | Statement |
|---|---|---|
| Each read | 244 | 1,259 |
| Once for a session, besides one signature | 58 | 56 |

Before, an old value cost its reader about 620 µs on such a processor, with its signatures. A register of 10,000 handles is now one signature and 313 reads, which fit in 13 calls (computed).

## Decisions

**A key node's answer key is random at each start, and has no encoding.** A reader picks its own point, and can test guesses at the product against an answer's tag. Were the key the node's share, a reader could offer a victim's hint as its point, and find the amount by trying small ones.
The type cannot be made from bytes, so no later change can pass it a share.

**Readers learn that key from the gateway, unchecked.** The alternatives were to put it on the ledger, or to verify nine signatures for each session, at 53 µs each. Neither is needed for safety: a forged key opens only what the forger sealed, and a share is judged by its proof.
The node's signature on the key is checked only before the node is blamed. So the contracts did not change, and a restart costs nothing.

**Tickets replaced the planned MAC.** A MAC needs a key that the reader shares with the gateway, so gateways would need X25519 keys, and readers a way to learn them. The permit instead commits to one secret for each gateway. Checking it takes two hashes.
Like a MAC it proves nothing about handles. Unlike one, it lets whoever reads the call repeat it at that gateway, with other handles. That costs the reader turns and shows nothing, and TLS prevents it.

**A direct read and a request on the ledger have different ids.** One id for both would have let a read change its way without a new signature. But a gateway could then have put a direct read on the ledger, and an auditor could have read with no record.
The price is a second prompt when a read needs both ways. The SDK asks the ledger first, so that a revocable read alone costs one.

**A permit may name one contract, and by default does not.** A firm's page reads its payroll and its token, and would prompt twice.

**A permit can still be signed today for a later hour.** The cure is to sign a recent block hash. Every node would then need an hour of hashes, and every reader a fresh ledger before its first read, although an old value needs no ledger today. That is a round trip on a payslip's path, so it stays a known issue.

**A wrong clock costs a signature, and not the read.** Five minutes each way cost nothing. Beyond that, a client takes the ledger's time once that confirms "expired". Going back in time needs a higher block too: an idle ledger's time is always earlier, and a lying gateway could otherwise have a reader sign permits that are already dead.

**A second call skips all nine seats that were heard.** Skipping only the liar would bring the same eight again. Skipping for good would lock out a key node that was repaired while four others are down, so skipped seats are asked again after a pause.

**A session's first eight reads travel alone.** If every read waited for company, a payslip would share a call, and a queue, with its statement.

## A storm of retries

A national run of `bca0601b` collapsed in its flood. One gateway turned away 5.6 million calls and served 0.43 million reads.
We had taken the 30 s cap on a reader's pause for enough. But 1.4 million reads were waiting, and each called all three gateways once in about 37 s. That is 37,000 calls a second at each, and refusing them took two of its four cores.

Since 10568dca a reader whom all three keep away calls one gateway in each pause, which is a third of those calls (computed). Two bad gateways cannot bring that about. The price is that such a reader comes back to any one gateway only after 90 to 135 s.

## Public reads name no liar

R9 said that a wrong share names its author. That now holds only for private values. Everybody has a public read's key and answers are no longer signed, so any gateway could seal a wrong share in a key node's name.

An independent check, by reading, found that no value and no availability is lost. A wrong share still fails its proof and is dropped, and a gateway is blamed only for more such seats than may be bad. No command or page used the names.
Two small things are lost. `lying_key_nodes` misses a key node that lies only about public values, and since it is not remembered, each public read that meets it takes one more call. The test of this has one liar, and none has a claim with four.
