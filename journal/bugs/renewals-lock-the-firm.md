# renewals-lock-the-firm: the 24th change of officers locked the treasury

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** Every pay and withdrawal exited 4 with `TextTooLong`.

**Cause.** Two fixes met. A profile grows by 32 bytes with each renewal of its secret, and [text-without-a-limit](text-without-a-limit.md) had limited it to 1,024.

**Fix.** That limit is undone.

**Cost.** A hostile employer can again store a profile of any size.

**Test.** `InFlight.t.sol`.
