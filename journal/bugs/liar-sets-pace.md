# liar-sets-pace: a liar with the only copy set the pace, at eight blocks a second
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the operators.

**How it showed.** Only one peer had a history of 4,000 small blocks, and took 0.99 s for each round. A payslip waited 500 s with every slot idle, though computing it all takes under 2 s.

**Cause.** Each round got a fresh second of slack, however little it brought.

**Fix.** The slack is for a peer's whole turn. When the rounds together are a second behind, the turn ends, which also frees an operator whose other peers are honest. If the turn was slower than this operator's slots would have been, the peer has disappointed, and stays so until a turn is worth its time. So the slowest pace that a liar can set is that of computing.

**Cost.** On a history of very small blocks, with distant peers, an operator now computes some of what it would have copied. That is unmeasured.

**Test.** `a_liar_with_the_only_copy_cannot_set_the_pace_by_taking_a_second_for_each_round`, the first case, passes. `prompt_rounds_that_bring_little_end_a_turn…`.

**Attack.** An independent review broke it with junk. Copies of best-effort work counted as time saved, though no salary waits for that to be computed. With some junk in each of 1,000 old blocks, the liar seemed worth its time, and a payslip waited 114 s. Now only covered work counts, and it waits less than 30 s. The cost is that on a history of mostly junk, with slow peers, more covered work is computed again; that is unmeasured. Test: `a_liar_with_the_only_copy_cannot_set_the_pace_by_giving_junk_that_is_dear_to_compute`, which fails without that. It shares its liar with the first case, whose figures and assertion are unchanged.

A second independent review ran both tests. The shared liar gives one tier of a block where it gave all of it, which is the same in the first case, since that has no junk. By reading, a liar that gives only the junk of a round fails the round, and gets no credit. Junk still buys it the 50 µs for each handle that any peer is allowed, which is no slower than an honest peer may be.

**Commits.** 12958d6, 31c25f5.
