# look-up-hog: one caller could take all of a gateway's look-ups of handles
**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** It was admitted that all look-ups share 200 a second. A stranger who asked without a pause got them all, so `prove` and `waitForHandle` timed out for as long as it liked. This broke promise R17.

**Cause.** Whoever came first took the next token, and everyone else was refused.

**Fix.** A look-up waits up to half a second for a token, and each address has one in that queue at a time. An address that is alone still gets the whole rate.

**Cost.** A refusal comes after half a second, and not at once. A caller at the stranger's own address, or among over a hundred busy addresses, still gets only a share in proportion to its calls.

**Test.** `a_stranger_who_takes_the_whole_rate_of_look_ups_keeps_no_other_address_from_one`, in `handles.rs`.

**Attack.** An independent review read the fix, and found no way for one address to take another's turns. A look-up at the stranger's own address can still be refused, which is part of [same-address-flood](same-address-flood.md).
By reading, the test would have failed about once in 500 runs: when two addresses share a queue it lasts longer, and it counted the look-ups of three seconds. It now holds them to the time that has passed, with the same margin.
Another independent review checked that change, and found it as strict: the workload and the check of turns are the same, and the count is still held to within 200 on both sides.
It forced one address into the stranger's queue. The test then lasted 8 s and passed with 2,590 look-ups of 2,602, which the old limit of 1,800 would have failed.

**Commits.** 2141f27.
