# returning-process-takes-the-lead: an empty standby deposed a healthy leader

**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** With blocks of 4 s, a standby that restarted on an empty folder took the lead, and computed all unrecorded work again.

**Cause.** Processes compared how many blocks each had taken in. So old blocks that the standby read counted as blocks that the leader had missed.

**Fix.** They compare block numbers, and only blocks beyond the leader's own count as missed.

**Test.** `a_newcomer_does_not_take_the_lead_by_catching_up_between_two_slow_blocks`.
