# witness-drops-operators: one slow reply made the witness give up on an operator

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the benchmark's checker, suspected it.

**How it showed.** An independent review suspected it from the code. On an overloaded machine every operator could miss one 3 s limit, which would leave the remaining checkpoints unopened, and the run would still pass.

**Cause.** The witness never asked an operator again after one failed call.

**Fix.** An operator that fails sits out one round. While checkpoints are unopened and some operator was only slow or busy, the witness starts further rounds with twice the patience, for two minutes. What is still unopened is a gap, and the run does not pass.

**Cost.** A run whose checkpoints cannot be opened takes some minutes longer to end.

**Test.** `operators_that_were_too_slow_are_asked_again_but_not_for_ever`. It fails when the witness is held to one round, as it was before.

**Attack.** An independent review read the fix, and ran its test. An operator that refuses connections is not asked again, but the checkpoints that it leaves unopened are a gap. Nothing broke.

**Commits.** c3e9ba8.
