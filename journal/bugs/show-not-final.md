# show-not-final: `payroll show` counts payments that a reorganization may yet drop
**State:** open

**Found by.** The check of the promises (payroll under faults, seed 60221).

**How it showed.** A `pay` was killed. `show` then said that its run had 12 workers paid and none unpaid. A reorganization followed, and only 4 were ever paid. That breaks B13. No payment was lost that a `pay` had called done.

**Cause.** `Firm::summary` reads the newest block, and its reply does not say so.

**Why it is open.** **A fix is left to try:** `show` should read the final state. The bug was found too late to test that. Other commands take the year from the same function, also for a firm that is not final yet,
and the fault test watches `show` to cut a run in half, so both need another source.

**Test.** `show_tells_of_no_payment_that_may_yet_be_dropped`, in `e2e/repeats.rs`, is expected to fail.
