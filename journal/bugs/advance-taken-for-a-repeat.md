# advance-taken-for-a-repeat: a second equal advance exited 0, and drew nothing

**State:** fixed

**Found by.** A reading of the source and the manual.

**How it showed.** `advance 300`, twice within an hour and without a reference, succeeded twice and drew once.

**Cause.** A window of an hour guessed that the second was a repeat. Nothing on the ledger tells the two apart.

**Fix.** The window is deleted, in both kinds of firm. An equal advance without a reference exits 3, as an equal deposit does, and says both readings. The page names each advance by the credit that the worker was shown, and asks before another.

**Cost.** A script that repeats an advance until it exits 0 must give a reference.

**Test.** `three_months_with_mistakes_end_with_every_figure_right` and `money_moves_once_however_often_a_command_is_repeated`.
