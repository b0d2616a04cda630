# deposit-dropped: a second equal deposit added nothing, and exited 0

**State:** fixed

**Found by.** An independent review of b170554.

**How it showed.** Two deposits of $100,000 left a treasury of $100,000. The second said so, but exited 0, so a script lost it.

**Cause.** Without a reference, a second deposit reads just like a repeat. The client guessed "repeat" within an hour, until a pay had followed.

**Fix.** It no longer guesses. An equal deposit or restart without a reference sends nothing, and exits 3 with the block of the first. With a reference a repeat still exits 0. That also deletes the rule about unfinished runs from [deposit-during-a-run](deposit-during-a-run.md).
Asking for a reference always would have broken the README's first deposit. An advance keeps its hour: it is a documented habit, and its reply shows the credit that is left.

**Test.** `money_moves_once_however_often_a_command_is_repeated` wanted exit 0 from the second deposit, and now wants 3. In `an_unfinished_run_does_not_make_a_deposit_from_before_the_last_pay_a_repeat`, the script that starts over now gives a reference.
