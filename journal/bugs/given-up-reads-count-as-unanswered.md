# given-up-reads-count-as-unanswered: the benchmark reported violations that the network had not committed

**State:** fixed

**Found by.** Runs in tokens on a full machine, or with a failing ledger. Nine of 15 had 1 to 20 violations, and each that was looked at was `unanswered`.

**How it showed.** A small payday in tokens, on three cores with seed 61877, ended with two. Every wait had ended, so no person was waiting. Both requests were for one handle, were neither answered nor refused, and were followed by a failed funding, 10 and 26 s later. The same run on four cores had none.

**Cause.** `prove_funds` opens the treasury and the reserve while it reads the due runs' books, in one `try_join!`. When one of the three fails, the others are dropped. The benchmark had recorded those requests as asked, and nothing ever recorded their end.

Only a firm with a token reads the books, which is why only those runs showed it. The sibling fails rightly:

- An advance or a payment has moved the treasury since the summary. `due_books` then refuses with `StaleTreasury`, since a proof from two blocks' figures could publish a difference of totals.
- The firm's next run has begun, and the benchmark's clerk refuses to open the books.
- The ledger does not answer a view.

All three need a slow machine or a fault to fall between two calls. The funding is then tried again, and all 120 of that run were funded.

**Fix.** A funding's read runs on a task of its own, to its end, whether or not its caller still waits. The report counts those as `funding.reads_given_up`. The checker is unchanged, and somebody who did not write the change has checked that it is as strict as before.

| Option | Verdict |
|---|---|
| Record `Withdrawn` when the read is dropped | Loser. A network that sits on a read until a sibling fails would be excused. |
| The same, with a longest time before the withdrawal | Loser. It adds a timer, and still never shows that the answer would have come. |
| Make the client wait for all three calls | Loser. A clerk would wait for a value that nobody needs, to suit the record. |
| **Play the read to its end** | Nothing is excused, and the answer is checked like any other. |

**Cost.** The network answers a few reads that a real client would have hung up on.

**Test.** `a_read_that_a_funding_gives_up_is_a_violation_only_if_the_network_never_answers_it`, in `testing/lab/src/load/funding/tests.rs`. It gives up one read on a working network, and one after the only key node is killed. Exactly the second must be a violation.

**A worse run, after the fix.** The same small payday at `3eaa5004`, with its three cores shared with a compiler, confirmed the cause: its log had reads given up within milliseconds of a funding's failure, for a moved treasury and for a next run. But it also ended with 14,958 `unanswered`, and those were real, since people were still waiting. No plaintext came from 123 to 245 s, while all 13 key nodes trailed the ledger and were not ready. That is [`key-node-never-ready`](key-node-never-ready.md), whose rule `069dd21f` changed afterwards. This run has not been repeated since.
