# move-revives-an-ended-limit: a limit that was ended while a move waited came back
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** A move waited for a debt. The employer set another worker's limit to zero, paid, and moved again. That worker drew $500 in the new firm.

**Cause.** The move stops credit by setting each limit to zero, so a later try took every zero for its own and kept the limit that it had copied.

**Fix.** The handle tells the two apart. The move gives no input, which makes a constant, and an employer's zero is encrypted. That also holds for a move that 0.2.0 began. A rehire without a limit would make the same constant, so during a move it sends an encrypted zero.

**Test.** `a_move_carries_ended_limits_a_deficit_and_references_and_no_day_is_paid_twice`, in `e2e/clerks/moved.rs`.
