# repeated-replace-is-called-swapped: a repeated `replace` of an operator who was no founder exited 3
**State:** fixed

**Found by.** An independent test of the fix of [swapped-replace-says-done](swapped-replace-says-done.md).

**How it showed.** The message suggested that its addresses were swapped.

**Cause.** The contract kept no past roster of operators.

**Fix.** It keeps each, for about 450,000 gas in a change of 20 operators. Searching for the events was dropped, since ledgers limit or prune that. For a change that the code of 0.2.0 made, the command still exits 3, and says that none is on record.

**Test.** `no_command_says_done_of_a_change_that_was_not_made_or_is_being_undone`.
