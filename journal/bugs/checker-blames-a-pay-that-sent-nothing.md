# checker-blames-a-pay-that-sent-nothing: the payroll's fault test laid a killed command's payments to a later one
**State:** fixed

**Found by.** The check of the promises (payroll under faults, seed 60221).

**How it showed.** One pay was given four times. Two commands were killed, and two could not reach the ledger. The checker laid four payments to the last, and failed `absent`.

**Cause.** Of the commands that were given up, it took the last, whether or not that one may have sent anything.

**Fix.** It prefers one that may have sent something. If there is none, the check fails as before.

**Cost.** `make test` takes about half a minute more.

**Test.** `make test-record` wants `absent` kept on that run's record, where it was broken. The record still breaks `right`, by [show-not-final](show-not-final.md).

**Attack.** An independent review read the change, and found it as strict. A false exit 6 just after an identical killed command now passes, but no record can tell those two apart.
