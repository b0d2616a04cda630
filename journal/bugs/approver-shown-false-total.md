# approver-shown-false-total: an approver was shown $25 and signed $2,500

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** The employer added a key with a negative amount to an itemised line in `request.json`.

**Cause.** The page summed every key of the raw JSON, and the client ignored those that it did not know.

**Fix.** `Job::describe`, in Rust, puts into words the very value from which the signed steps are made, and the page only prints that. An order that does not come out the same when it is written again is refused.

**Cost.** None.

**Test.** `an approver is shown the sums that it signs, and a file with more in it is refused`, in `apps/web/test/true-figures.test.ts`. Also the tests in `apps/payroll-client/src/describe.rs`.
