# approver-shown-no-raise: an approver was shown no salary, and signed $9,000

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** The employer wrote a line of `request.json` as a list instead of an object.

**Cause.** The client reads either form, and the page read only one.

**Fix.** `Job::describe`, in Rust, puts into words the very value from which the signed steps are made, and the page only prints that. An order that does not come out the same when it is written again is refused.

**Cost.** None.

**Test.** `a_raise_that_is_written_as_a_list_is_shown`, in `apps/payroll-client/src/describe.rs`.
