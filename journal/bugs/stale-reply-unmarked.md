# stale-reply-unmarked: a replica that caught up during a call gave what it had read before as the present state
**State:** fixed

**Found by.** The author of its fix, by reading.

**How it showed.** It was found by reading, and then shown on three replicas. One was cut off, and got a batch that asked for the height and then made some slow calls. Its links were healed meanwhile.
The reply said that the height was 5, with no `ledger-stale` mark, though the chain had reached 67 before the batch was sent. That breaks L14, and clients take an unmarked reply for the present.

**Cause.** The replica looked whether it was stale only when it sent the reply. By reading, a single call is open to that too, for as long as it runs or waits to be sent.

**Fix.** It also looks before it reads anything, and marks the reply if it was stale at either moment.

**Cost.** A call that begins during an election and ends after it is now marked, so a client makes that read again. That was not measured.

**Test.** `what_a_replica_read_while_it_was_stale_is_marked_though_it_is_level_when_it_replies` in `devnet/ledger/tests/node/replicas.rs` is the first case, and fails without the fix.
The mark is an HTTP header, so a reply on a WebSocket has none, as before. Veilpay's nodes and clients use that only to hear that there is a new block.

**Attack.** An independent tester polled three replicas of a release build with single calls and slow batches, through 31 freezes, kills, and held or slow links, and found no fault.
Of 9,155 replies, 739 gave a height that another reply had passed over 1.5 s before they were asked for. All were marked, and the oldest unmarked one was 1.37 s behind. None was marked once the faults had been over for 4 s.
The test passed 10 of 10 runs on a crowded machine.

**Commits.** d721ef8.
