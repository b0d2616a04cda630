# liar-sets-pace: a liar with the only copy set the pace, at eight blocks a second
**State:** fixed

**How it showed.** Only one peer had a history of 4,000 small blocks, and took 0.99 s for each round. A payslip waited 500 s with every slot idle, though computing it all takes under 2 s.

**Cause.** Each round got a fresh second of slack, however little it brought.

**Fix.** The slack is for a peer's whole turn. When the rounds together are a second behind, the turn ends, which also frees an operator whose other peers are honest. If the turn was slower than this operator's slots would have been, the peer has disappointed, and stays so until a turn is worth its time. So the slowest pace that a liar can set is that of computing.

**Cost.** On a history of very small blocks, with distant peers, an operator now computes some of what it would have copied. That is unmeasured.

**Test.** `a_liar_with_the_only_copy_cannot_set_the_pace_by_taking_a_second_for_each_round`, the first case, passes. `prompt_rounds_that_bring_little_end_a_turn…`.

**Attack.** Not yet attacked.
