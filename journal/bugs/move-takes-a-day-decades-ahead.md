# move-takes-a-day-decades-ahead: a mistyped year ended a firm's ordinary pay
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** `move --paid-until 2072-01-31` exited 0. The new firm refused every salary for 45 years.

**Cause.** The day had only a lower bound, and could be set only once.

**Fix.** The client and the contract refuse a day after the January that follows the old firm's tax year, the client before it sends anything. A smaller gap gets a warning, as on the page. `correct-move --paid-until` sets another day, under the same checks, also in a firm that 0.2.0 moved.

**Cost.** An old firm whose tax year lags must start the next one before it moves.

**Test.** `a_move_carries_ended_limits_a_deficit_and_references_and_no_day_is_paid_twice`, in `e2e/clerks/moved.rs`.
