# proofs-starve: without a quorum, a backlog made checkpointed values unreadable

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client.

**How it showed.** Seven operators were silent, and 1,500 statements and 32 old values were asked for together. After two minutes 20 old values still waited.

**Cause.** An operator was asked for the first 1,024 handles that were due, in the order of their bytes. The rest counted as asked, and lost again in each round.

**Fix.** Each operator has a queue of the handles that it is to be asked for, and a handle leaves it only when it has been asked for or is no longer wanted. All that are in the queue go before any that join later.

**Cost.** In an outage, operators are now asked about every waiting handle, each at most every 16 s in the end, and not only about 1,024 a second. Their allowance for proofs still bounds that. It was not measured.

**Test.** The first case, `checkpointed_handles_stay_readable_while_many_statements_wait_for_the_quorum`, failed before and passes.

**Attack.** An independent review only read the fix. A handle leaves every queue when it is decided or forgotten, also after an operator has changed its vote, and none is passed for ever.
As before, only the roots of the 64 oldest batches in a reply are read, so values from many more batches than that take several rounds.

**Commits.** f9bf482.
