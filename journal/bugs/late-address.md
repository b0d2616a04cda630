# late-address: a request that started over waited behind the flood of whoever had brought it first
**State:** fixed

**Found by.** An independent review of the fix of [screening-lock-out](screening-lock-out.md).

**How it showed.** A flooder brought a reader's request first, and the reader joined it from another address after its admission. A reorganization then made it start over, and it was screened behind the flood. A review had seen this by reading.

**Cause.** A request remembered only the addresses that brought it before it was admitted.

**Fix.** It remembers later ones too, until it has 16. An admitted request can stay open for long, so there has to be a bound. Someone with 16 addresses can take those places, but has 16 turns at screening in any case.

**Cost.** A few hundred bytes at most for an open request, within the kilobyte that its caller is charged.

**Test.** The pool's `a_request_that_starts_over_waits_at_an_address_that_joined_it_after_its_admission` is the first case. It failed before, and passes now.

**Attack.** An independent review read the fix and ran its test. It found no way past it but the 16 addresses that are told above.

**Commits.** 07e700b.
