# unread-searches: 16 searches that were never read took a ledger past 2 GiB
**State:** fixed

**Found by.** The check of the promises (payroll under faults, seed 56002).

**How it showed.** Seed 56002 of payroll under faults, with the hazards `bidders` and `strangers`, failed twice. One stranger put about 130 MB of logs on the ledger. Another searched for them all on 16 connections, and read no reply.
Replicas passed the test's 2 GiB, and it killed them. A review called that within the ledger's stated bounds, and the two hazards were kept apart for a while. That was no fix.

**Cause.** There were two. Each reply had 260 MB, and such replies could fill the callers' whole account, which is 1.25 GiB with default settings.
And each was written into one buffer that doubled as it grew. The allocator keeps freed memory for a while, so the process held far more than was charged: 1.1 GiB with an account of 128 MiB.

**Fix.** A search, or a block's receipts, is written in pieces of 1 MiB, which are sent as they are. Results longer than one piece have five eighths of the account among them, under the account's usual rules:
an address that holds far more than the asker, or a connection that makes no progress, gives way. A result does not count against itself, so the longest one that can be answered is as long as before.
Raw receipts, which followers and the checker read, and subscriptions are outside that bound.

That first fix held only for plain HTTP, as an independent tester of it found. The count ended when the pieces were dropped, and both zstd and a WebSocket sent something else in their place.
The same 16 searches took a node to 2,292 MiB with zstd and 2,353 MiB on WebSockets, where an honest search from another address also failed 11 of 16 times.
Now one function makes what every transport sends, and the count ends with the reply's last chunk. Each piece is let go as soon as it is compressed.
A WebSocket sends the pieces in frames of up to 1 MiB. Before, it joined them, and its library copied the whole into a buffer that never shrank.

A lower default for the whole account was rejected, since it would also halve the number of connections that fit.

**Cost.** Long results begin to displace each other, or to fail with "no room for the reply; try again", at 640 MiB in place of 1,280. So an attacker with many addresses, or at a caller's own, needs half as much to get in the way of a result of more than 1 MiB.
A compressed result now has a frame for each piece, and counts with the length of its text. A WebSocket message of more than 1 MiB comes in fragments, which the standard requires every client to take.
The cost in speed is unmeasured. The stated totals stay, since subscriptions, raw receipts and requests can still fill the account.

**Test.** In `devnet/ledger/tests/node/crowding.rs`, `searches_that_are_never_read_get_only_part_of_the_room_and_give_way_to_another_address` fails without the bound: the node kept all eight replies, where it may keep four.
`a_long_result_is_made_of_small_pieces_which_join_up_on_every_transport` fails when a result is one buffer. `long_results_have_part_of_the_room_and_take_it_only_from_each_other`, in `crates/node/src/room.rs`, holds who gives way.
The first two passed 30 of 30 runs on two crowded cores, with the process stopped at random for up to 4 s.

The first case, run again once on a release build with the same seed and hazards, passed. The largest replica held 1,393 MiB. [The record](../checks-of-the-first-release.md#payroll-under-faults) has the run, and `--further` has both hazards again.

The attack was also played for 30 s on a lone node with default settings and 130 MB of logs. Before the fix it passed 1,950 MiB within 5 s, and was stopped. After it, on a debug build, it peaked at 1,169 MiB.
A caller at another address got the whole 260 MB in 0.6 s meanwhile. Replaced tests: none. Three assertions in `room.rs` gained a zero for the new count.

For the second fix, `an_unread_search_counts_as_a_long_result_after_it_is_compressed` (eight replies kept) and `a_websocket_gets_a_long_result_in_small_frames_and_keeps_no_room_for_it_afterwards` (a frame of 12 MiB) fail without it.
`an_unread_search_counts_as_a_long_result_on_a_websocket` passes on the old code, which charged each reply twice its size, and fails on the new if the last chunk does not carry the count.
The tester's scripts, run again on a release build, gave these peaks in MiB. On WebSockets the honest search from another address now succeeded 16 of 16 times. Against 16 addresses it still mostly fails, as on plain HTTP (see Cost).

| 16 searches from one address | Plain | zstd | WebSocket |
|---|---|---|---|
| Never read, worst of 4 runs: before, and after | 1,283 and 1,208 | 1,987 and 1,223 | 2,211 and 1,200 |
| Made anew for 15 s, one run: before, and after | 1,190 and 1,192 | 2,292 and 1,308 | 2,353 and 1,289 |

**Attack.** An independent tester played 16 unread searches of 260 MB against a lone node of a release build, beside honest callers. Every whole reply was right, and two long searches at once were served after each attack.
Over plain HTTP the fix held. The node peaked at 1,042 to 1,298 MiB. Against one address, another got all 26 of its long searches. Against 16 addresses it got 3 of 18, which is the cost above.
But the bound ended where a result was compressed or joined for a WebSocket, since what was sent in its place did not count as a result. With `accept-encoding: zstd` the node kept 868 MiB of unread replies, and peaked at 1,792 to 2,292 MiB.
On WebSockets it peaked at 1,542 to 2,353 MiB, and one address made 11 of another's 16 long searches fail. So the same 16 searches could still pass 2 GiB, though not the stated 3 GiB.
The three tests above passed 10 of 10 runs on a crowded machine.

That led to the second fix, which another independent tester attacked on 9cce68b. The same 16 searches peaked at 924 to 1,278 MiB with zstd, and 1,063 to 1,310 MiB on WebSockets, in three runs each.
Another address got all 24 of its long searches. Of 367 random calls and batches, 1.2 GiB in all, every reply was the same to the byte in plain HTTP, with zstd accepted, and on a WebSocket.
That socket also carried pings, and a subscription that missed no block. viem read a result of 67 MB in fragments. No browser was tried.

**Commits.** ad508f9, d3eb62a.
