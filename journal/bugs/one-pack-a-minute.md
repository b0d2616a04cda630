# one-pack-a-minute: a segment that no peer had was given up one pack a minute
**State:** fixed

**Found by.** An independent review of 793fc71d. See [the review](../checking-standbys-and-money.md).

**How it showed.** When every operator had lost the same file of packs, each restarted once a minute, and voted on nothing meanwhile. By arithmetic, 10,000 packs would have taken a week.

**Cause.** A repair takes the newest damaged pack, waits a minute for peers, and then forgot only that pack and the later ones. Each value that a peer gave also began the minute anew, so a liar with the only copy could set the pace.

**Fix.** The damaged packs just before it are forgotten too, and a repair has one deadline (62b5e7c0).

**Test.** `a_segment_that_every_operator_has_lost_is_computed_again_after_one_wait`. Without the fix, the second pack was given up after two minutes. No test has a liar that drips values.
