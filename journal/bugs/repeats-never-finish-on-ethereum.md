# repeats-never-finish-on-ethereum: where finality outlasts the time-out, no repeat of a spend ended it

**State:** partly fixed

**Found by.** An independent comparison with real chains.

**How it showed.** With finality of 240 s, `token withdraw` exited 8 three times. Each try paid for a new request.

**Cause.** It had 180 s in all, and a repeat does not finish the spend that is open.

**Fix.** Without `--timeout`, a command waits [eight times as long as finality takes](../slow-finality.md).

**Still open.** The estimate lags when a chain has only just become slow. In the test that showed the bug, which slows its chain at once, two tries still ran out. The third was still waiting after 373 s, when the test was stopped, so no run has shown it to end. A repeat still asks anew.

**Test.** None.
