# half-failed-leader: an operator's leader that was cut off kept its healthy standby from working
**State:** fixed

**Found by.** An independent review of 793fc71d. See [the review](../checking-standbys-and-money.md).

**How it showed.** With six bad operators, reads waited until the cut healed. Nothing was lost or wrong.

**Cause.** A standby judged its leader only by its claims over NATS.

- A leader without its ledger went on claiming for 30 s. It then stopped, but still outranked any process that started later. Both answered the load balancer, which stayed with the one that had no blocks.
- A leader that the balancer could not reach went on leading. Its standby got the callers, but only copied what it had missed once that was recorded, and the checkpoint needed its own endorsement.

**Fix.** A claim carries counts of blocks and of the balancer's checks. A leader yields once one of its counts stands still while the standby's grows, or once it is unfit (8380721d).

**Test.** `a_leader_without_its_ledger_yields_to_a_standby_that_starts_later` and `a_standby_that_serves_for_an_unreachable_leader_gets_what_it_missed`. Without the fix, each read gave up after 60 s.
