# done-in-a-dropped-block: a command said "that was done" of a block that a reorganization had dropped

**State:** fixed

**Found by.** The author of the fix of [stale-backend-refuses](stale-backend-refuses.md).

**How it showed.** While mending [stale-backend-refuses](stale-backend-refuses.md), and then with real nodes. The first try of `payroll fund` was held up, and landed just as its repeat was about to send. A reorganization then dropped it.
The repeat exited 4 with "the contract refused: that was done in block …", though no deposit was made and nobody would send it again. That breaks C5. By reading, `advance`, `dismiss`, `year`, `abandon` and `close-debt` share the code.

**Cause.** A refusal before sending rests on the newest block. The command then waits for the account's transactions, and looks at the final state. If the change was not there, it took the refusal for one with another cause, and reported it.

**Fix.** A refusal before sending is reported only once the final state gives the same (`refusing_for_good`). Until then the command tries again, so a repeat whose first try is dropped makes the deposit itself.
That holds for every change by the employer, and for the check of an advance against its credit. The reason for a revert is read from a final block too.
The pages ask the newest and the final block before they show a refusal, and otherwise say that nothing was sent.

The first fix counted the account's transactions after the refusal, and exited 8 if fewer became final. It had holes, which are below, and is gone.

**Cost.** A refusal takes two more calls, and four on the pages. A refused advance opens its headroom twice. A refusal that rests on a new block comes only when that is final, and is asked for again twice a second until then. Not measured.

**Test.** `a_deposit_is_not_refused_as_done_by_a_block_that_is_then_dropped` in `e2e/repeats.rs`, which is the first case. It failed without the fix, and passes with it.
It used to accept exit 8, and now demands that the repeat succeeds and that the treasury holds one deposit. The four tests after it, `a_reverts_reason_is_read_from_a_final_block_when_the_state_of_its_own_is_gone` in
`recovering.rs`, and "a change is refused as done only by a final block" in `apps/web/test/stale.test.ts` show the cases below. Each failed with the first fix, and passes now.

**Attack.** An independent review broke the first fix in six ways. With real nodes, each of these exited 4:

- The block was dropped before the count was read: "that was done in block 37".
- Another transaction took the dropped nonce, so the count was right again: "that was done in block 38".
- `payroll limit`, which like `salary`, `rates` and the grants had no such check, said "does not work for this firm" of a dismissal that was then dropped.
- A repeated `advance 500` said that only $300 could be drawn, because of its own settlement, which was then dropped.

On a real ledger, a revert's reason came from a block that was not final, if the state of its own block was gone. On a simulated one, the pages said "This debt is closed already" of a dropped block, and of a stale backend's fork.
By reading, `pay`, `hire` and the two transactions of an advance have their gas set, and so learn of a refusal only from a final receipt. The SDK's two actions that send have no refusal that means "done".
A command that only reads, such as `advance` without an amount, still shows the newest block.

A second independent review found no hole in that repair. It ran true refusals on anvil, of an advance and of a change, and one in a firm whose creation was not final yet. Each exited 4
(`a_true_refusal_stays_one_on_anvil_and_in_a_firm_that_is_not_final_yet`). The rest is by reading. Only an estimate is tried again, which comes before any signature, so no change is sent twice.
Payroll's reasons name nothing that moves with each block, so the two states come to agree. On a ledger that has stopped, a refusal that is not final ends in exit 5, as it should, and a page waits for as long as that lasts.
The changed tests are at least as strict as before, and `testing/payroll-under-faults/` already allows exit 5 only during faults, and only without an effect.

**Commits.** 1b404f8, ccf65e6, 087c50b, 6e6be3c.
