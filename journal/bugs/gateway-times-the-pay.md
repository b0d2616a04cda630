# gateway-times-the-pay: a gateway could tell a very large amount from an ordinary one

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client.

**How it showed.** A gateway gave one request of a payslip its answer, gave the other its answer when the reader hung up on the first, and timed the second hang-up. With the SDK on its default engine, it told a pay of $4,000,000 from one of $4,000 in 40 reads of 40.

**Cause.** Decoding stopped when it found the value, so it took longer for a larger one. Whatever waited for it could be timed: another request, another read, or the application's next step.

**Fix.** Both clients now search all that a limb's bound allows, even after they have found the value. The bound is in the handle, so the steps and the size of the tables follow from public facts alone.
With the old folding that took the SDK 3.5 s for a payslip, since a folded limb could have a bound of 2^36. Key nodes now fold only up to 2^26.
The SDK no longer confirms a match by a multiplication whose time follows the value, and never encodes a limb of zero as the zero point, which big integers do faster.

Two kinds of value lie far within their bounds, and a reader may say how far it expects to search. A public value is no secret, and is searched for outward from zero, as before.
An auditor's or a tax authority's copy has a bound of up to 2^41, but a byte in each limb except the last. Payroll searches those to 2^26, which hides any figure below $288 billion.

A first fix gave decoding threads of its own, and held it back on the SDK's default engine. It left two forms open, and is deleted. So an `urgent` value opens first on every engine again.
Searching a fixed range in place of the bound was considered. It would have left every amount above that range to be timed.

What is not claimed: the steps are the same, but not every instruction. Tables are looked up, and JavaScript's big integers take slightly different times, which a program on the reader's own machine might use.

**Cost.** The protocol changes: key nodes and readers must agree on the fold, so all are upgraded together. A first payslip has 58 limbs to decrypt and verify where it had 42, and one after 26 pays 64 where it had 48.
The SDK takes about 130 ms of processor time to decode a payslip, and 450 ms the first time, unless `prepareToDecrypt` has built its table. It takes 170 ms for the totals of 100 workers, 8 s for a treasury after a million payments, and 251 s after 150 million, where it took 34 s. [cipher.md](../../docs/cipher.md#the-time-to-decode) records that.
One limb with the largest bound took the Rust client 9 s in a debug build, whatever its value. The benchmark was not run again.

**Test.** `a_search_takes_the_same_steps_for_every_value_within_its_bound` and "decoding takes the same steps for every value within a bound" count the steps. Each fails when its search is made to stop at the value.
Four more tests hold that a real read gets that search, since a small default for `expected` would bring the leak back. Each failed against the faults that were planted for it.

| Test | Holds | Planted |
|---|---|---|
| `a_private_read_takes_the_same_steps_whatever_the_amount` | Four amounts take equal steps over the whole bound, for a bound of 2^32 and for folded bytes. | A default of 2^26 in the client. A first reach of 2^16 in the decoder's widening. |
| "a private read takes the same steps whatever the amount" | Four amounts on a real network take the steps of the whole bound, which is 2^24 after folding. | A default of 2^16 in `decrypt`, and one of 2^20 in the session. |
| `a_payslip_is_searched_for_as_far_as_its_bounds_allow` | `Payslips::open`, which is what `veilpay payslip` calls, searches the whole bounds of all 14 amounts. | `expecting(2^16)` there. |
| "a payslip's limbs are searched for as far as their bounds allow" | The worker's page gives its threads no limb with less than its bound. | An `expected` of 2^16 for a reader's own figures. |

The first case, run again on a loaded machine: one threshold sorted 13 of 20 reads, where equal pays had given 14.
Removed tests: those of the first fix, which asserted an order of jobs that no longer matters. They are `decoding_takes_no_thread_that_verifies`, "no job waits for a decoding…", "on the caller's thread, decoding lets a hang-up…", and both "on one thread, nothing is decoded…", one of which was expected to fail.
The two tests that the first fix had ported are as they were before it. The SDK's tests of decoding moved to `decode.test.ts`, and try each value both ways. The edges in `vectors/folds.json` follow the new limit.

**Attack.** An independent review measured the processor time of decoding before and after the fix, and compared the values. Every value was right, negative limbs and the largest bound among them.

| Value | Before | After |
|---|---|---|
| SDK, 300 values drawn as the audit's contract draws them | 14 ms each | 19 ms at first, then 11 to 14 ms |
| SDK, a treasury after 130,000 payments | 1.3 s | 2.8 s |
| SDK, a treasury after 150 million payments, which is near the largest bound | 34 s | 251 s |
| Rust, a value whose folded limb has a bound of 2^25 | 0.02 ms | 0.94 ms, and 0.05 ms after the repair below |
| Rust, a total of 5,000 payments | 3.3 ms | 24 ms, and 4 ms after the repair |

The 251 s are more than the SDK's default time-out, but that does not end a decoding which has begun. In Rust it does, so a caller who reads such a bound must allow some 30 s of processor time (worked out, not run).
Two things broke. A Rust process that reads thousands of values a second, as the benchmark does, kept its smallest table. It now builds the next one on a thread of its own once its searches have cost as much, which takes up to 40 MB and follows from bounds alone (`a_process_that_searches_much_gets_a_larger_table`).
A negative `expected`, which is natural for a treasury in debt, made the SDK search for ever. It now counts by its magnitude ("a value is found at its bound, and refused beyond it").

A second review attacked those two repairs by reading, and both held. Exactly one search passes the count that starts the thread, a read that needs a table waits only as long as it would to build it, and no magnitude of `expected`, zero included, keeps the search from reaching the bound.
It also followed a decoding of minutes through the employer's page. The page has no time-out of its own, and shows "Decrypt on this device" throughout. A figure is kept under its handle, so a treasury that changes meanwhile is not shown as the present one, and must be opened again (read).
"a decoding that outlasts the time-out on a page's thread still gives its values" now holds that the SDK does not give up. If such decodings take all of a device's threads, another read waits behind them and can time out (read).

By reading, the review found no step of verification or of a table's growth that follows a value. Widening beyond `expected` does, as the option says, and payroll passes it only for copies and for values whose bounds are within it.
Less folding shows a reader nothing new, since it could always ask for an unfolded read. Small differences of time were not measured on a quiet machine.
The ported tests are as strict as before. Those that were removed held an order of jobs, which matters only while decoding can be timed.

A third review read the four tests of a real read, and ran the first two. They count and do not time, and none can pass on a count of zero. They would miss a default for `expected` that is above the bounds that they read, and the command line's calls the library, not the program.

**Commits.** 6896445, 4837f4e, 7307dd6, fabba2f, ade36c2.
