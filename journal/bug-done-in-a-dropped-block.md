# done-in-a-dropped-block: a command said "that was done" of a block that a reorganization had dropped

**State:** fixed

**How it showed.** While mending [stale-backend-refuses](bug-stale-backend-refuses.md), and then with real nodes. The first try of `payroll fund` was held up, and landed just as its repeat was about to send. A reorganization then dropped it.
The repeat exited 4 with "the contract refused: that was done in block …", though no deposit was made and nobody would send it again. That breaks C5. By reading, `advance`, `dismiss`, `year`, `abandon` and `close-debt` share the code.

**Cause.** A refusal before sending rests on the newest block. The command then waits for the account's transactions, and looks at the final state. If the change was not there, it took the refusal for one with another cause, and reported it.

**Fix.** It notes how many transactions of the account are in blocks at the refusal. If fewer become final, it exits 8, and says to run the command again.
A reorganization in the one round trip between the refusal and that note is not seen.

**Cost.** Two more calls for a refusal.

**Test.** `a_deposit_is_not_refused_as_done_by_a_block_that_is_then_dropped` in `e2e/repeats.rs`, which is the first case. It failed without the fix, and passes with it.

**Attack.** Not yet attacked.
