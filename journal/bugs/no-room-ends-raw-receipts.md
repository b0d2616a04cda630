# no-room-ends-raw-receipts: after one overload of the ledger, a node never asked for raw receipts again
**State:** fixed

**Found by.** An independent review.

**How it showed.** An independent review read what a client does when the ledger has no room for a reply, which a stranger can bring about. A test then showed that one such error made the client use `eth_getBlockReceipts` until it restarted.
That form of a block that is full of empty logs has up to 0.6 GiB, and a client takes at most 512 MiB. So, by reading, such a block would then have stopped the node's follower until a restart.

**Cause.** Any error from `debug_getRawReceipts` was taken to mean that the ledger lacks the method, once the other method had worked.

**Fix.** After an error that may pass, the other method is used for that one read. Only a lasting refusal is remembered.

**Cost.** A ledger that lacks the method, and says so with the code for an internal error or a limit, gets one more call for each block.

**Test.** `a_ledger_that_once_had_no_room_for_raw_receipts_is_asked_for_them_again`, in `crates/chain/tests/ledgers/failing_over.rs`, failed before and passes. The stall itself was not run.

**Attack.** A second independent review found no fault in the fix, by reading. The ledger's other ways of saying that it has no room are status 503 and a closed connection, and neither is remembered. Nor is an error of `ledger_getFinalizedHash`, unless it says that the method is unknown.
It did break the test, which counted calls: a client repeats a read that takes a second, so the test failed when replies were delayed by 1.3 s. The test now lets only one of the two methods work at a time, and looks at whether the read succeeds.
It passes with that delay. Like its first form, it fails if every error is remembered, and if none is.
A third review found that replacement weaker in one point: it no longer needed any read to succeed once the refusal was remembered. The test now reads twice before the methods change places, and fails if such a read gives an error (run with that fault planted).
A fourth review read that change. It counts and times nothing, so a slow machine cannot fail it. It is as strict as the first form but for one point: it would pass a client that remembered a lasting refusal only the second time, which would cost one call. The test now has the order of reads that this review proposed, which closes that.
A fifth review checked that last edit, and found the test at least as strict as each earlier form. It failed with each of four planted faults: every error is remembered, none is, a lasting refusal is remembered only the second time, and a read fails once it is remembered.
Without a fault it passed 30 of 30 runs on two crowded cores, with the process stopped at random for up to 4 s.

**Commits.** 85d21d4.
