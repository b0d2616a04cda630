# a-workers-renewals-stop-payday: one worker's 24th change of keys stopped a pay with notes

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** The whole file exited 4 with `TextTooLong`.

**Cause.** Two fixes met. A profile grows by 32 bytes with each renewal of its secret, and [text-without-a-limit](text-without-a-limit.md) had limited it to 1,024.

**Fix.** That limit is undone.

**Cost.** A hostile employer can again store a profile of any size.

**Test.** `InFlight.t.sol`.
