# show-not-final: `payroll show` counts payments that a reorganization may yet drop

**State:** fixed

**Found by.** The check of the promises (payroll under faults, seed 60221).

**How it showed.** A `pay` was killed. `show` then said that its run had 12 workers paid and none unpaid. A reorganization followed, and only 4 were ever paid. That breaks B13. No payment was lost that a `pay` had called done.

**Cause.** `Firm::summary` reads the newest block, and its reply does not say so.

**Fix.** `summary` reads the final state. If the newest block has another latest run, it gives that apart, as `not_final`, which is also how the fault test still cuts a run in half. A firm whose creation is not final gets "try again later".

The checker had let `show` and a worker's headroom be early. With that exemption gone, the kept record of seed 59500 shows the same bug in the headroom: twice a worker was told of credit ($984.20 and $434.14) when the final state had $455.71 and $58.16. The headroom now reads the final state too.

**Test.** `show_tells_of_no_payment_that_may_yet_be_dropped`, in `e2e/repeats.rs`, was expected to fail, and now passes. `make test-record` wants the checker to find exactly the three early answers in that record, and nothing else.

**Attack.** An independent review found that the fix broke `grant-tax` in a firm that is not final yet, which took its default year from the summary. The year now has a call of its own.
