# notices-outlive-the-truth: "Nothing was sent yet" stood beside "It is done"

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** Also, dead requests looked live, cancelling one that was carried out reported success, a repaid advance was still to be repaid, and a tax copy on screen was not marked when it went out of date.

**Cause.** Each notice was stored when its job ended.

**Fix.** They are derived from the ledger while they are shown. A cancellation says what it stopped, and fails if that was nothing.

**Cost.** A few reads each second while such a notice is on screen.

**Test.** `a_request_is_called_what_has_become_of_it` in `apps/payroll-client/tests/firms/approver.rs`, and `apps/web/test/true-figures.test.ts`.
