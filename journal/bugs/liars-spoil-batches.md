# liars-spoil-batches: four lying key nodes made every read cost four times the work

**State:** fixed

**Found by.** A replay of an audit. Who played it is not recorded.

**How it showed.** A replay of an audit, in which every read met four liars that came one at a time, took 4.6 times the work of honest reads. At 11 reads a second the SDK fell 20 s behind. Every value was right, but up to four bad key nodes are promised to change nothing (R9).

**Cause.** Both clients check nine shares as one batch. When that failed they checked all nine alone, dropped the wrong one, and put the next answer into a new batch unchecked. So each wrong answer cost 18 checks, and four cost 81 where an honest read has 9.
The Rust client remembered a proven liar but made no use of it, and the SDK did not remember. So every read paid again.

**Fix.** A share is checked alone before it may join a batch, if its key node has lied to this client or a batch of this request has failed. A request thus has at most one failed batch, and each further wrong answer costs one check.
No key node is left out, so one that was repaired counts again. The final batch still verifies all nine.

**Cost.** None for honest reads. A key node that once lied costs that client one more check whenever its share is used.
A new client still pays for one failed batch, as it does with a single liar, since it cannot know whom to doubt.

**Test.** `liars_that_come_one_at_a_time_spoil_one_batch_and_none_once_they_are_known`, and its twin in `collector.test.ts`, count the checks: 31 on the first read and 13 on later ones. Both counted 81 without the fix.
The replay was run again with real cryptography, once each on a loaded machine. The audit's record was gone, so it had 66 reads of one handle, two a second.

| | Processor time for a read |
|---|---|
| No liars | 116 ms |
| Four liars, before | 478 ms |
| Four liars, each read by a new client | 267 ms |
| Four liars, three clients that remember | 171 ms |

Replaced test: the SDK's "wrong answers that were piled up early…" counted three batches. It now asks for two, and for exactly two wrong answers of each liar.

**Attack.** An independent review could not break it. By reading, in both clients a value comes only from a batch in which all nine proofs hold, so a check of one share can only remove it. A key node is named only for an answer that it signed, and doubt leaves nobody out.
It ran 320 reads of the Rust client with real shares, and 600 of the SDK's collector with a model of the cryptography. Each had nine honest nodes in a random order among four liars' wrong shares, wrong ciphertexts and right shares, with repeats and with unsigned answers in anyone's name. Clients kept their lists of liars between reads.
Every read opened, and no honest node was named. In the SDK, where that was counted, no request had two failed batches.
The replaced test is stricter than before, and fails if a third answer of each node is kept. The cipher's test of steps asks for the same exact counts from its new counter.

**Commits.** 62995be.
