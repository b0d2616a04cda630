# moved-firm-still-pays: the old address went on hiring and paying
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** With a stale `VEILPAY_PAYROLL`, a clerk hired and paid a worker in the old firm, and then in the new one. All four commands exited 0. That breaks Y29.

**Cause.** The old firm's commands never looked for a successor, and its contract has no way to be closed.

**Fix.** The successor's address follows from the employer's key, so those commands look there first, refuse, and name it. The pages never change an old firm. For what 0.2.0 or another program has paid there since, the new firm asks the old one about the same period before it pays, and `dismiss` still ends such a hire.

**Cost.** Up to five reads before a pay. The second check knows a period by its name, so it misses one that only overlaps.

**Test.** `a_move_carries_ended_limits_a_deficit_and_references_and_no_day_is_paid_twice`, in `e2e/clerks/moved.rs`.
