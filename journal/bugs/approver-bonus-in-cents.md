# approver-bonus-in-cents: a bonus of $25 read as 2500

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** The approver saw "bonus_cents 2500, net 2500.00".

**Cause.** The page printed the raw fields. It also hid every zero, even a salary that was cut to nothing.

**Fix.** `Job::describe`, in Rust, puts into words the very value from which the signed steps are made, and the page only prints that. An order that does not come out the same when it is written again is refused.

**Cost.** None.

**Test.** `an approver is shown the sums that it signs, and a file with more in it is refused`, in `apps/web/test/true-figures.test.ts`. Also the tests in `apps/payroll-client/src/describe.rs`.
