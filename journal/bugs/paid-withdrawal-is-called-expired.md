# paid-withdrawal-is-called-expired: the page called a request foreign or expired after it had sent it

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** The same approved.json was sent again.

**Cause.** Its own steps had changed the firm, so making them again gave others.

**Fix.** Before it gives that reason, the client asks whether the request's first step was taken.

**Cost.** None.

**Test.** `a_proposal_that_is_sent_again_is_not_called_expired`, in `apps/payroll-client/tests/firms/interruptions.rs`.
