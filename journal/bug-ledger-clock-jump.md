# ledger-clock-jump: two seconds of a wrong clock on the ledger stopped every read
**State:** partly fixed

**How it showed.** The ledger's clock was a day fast for 2 s. From then on every request had "expired", and restarting did not help.

**Cause.** A timestamp could rise by any amount, and can never fall.

**Fix.** A node compares its clock with its uptime. When the clock leaps ahead by more than a minute, it logs an error, and blocks keep to the time that has really passed. It follows the clock once the leap has lasted an hour.

**Still open:** a clock that is wrong when the node starts, or for over an hour. To the node the first looks like a long outage, and doubting it would date pay runs wrongly after every real one.
Reads would survive both if clients counted a request's expiry from the later of their clock and the head's timestamp. That was not tried.

**Cost.** A true correction of over a minute reaches the blocks an hour late, unless the node is restarted.

**Test.** `clocks::blocks_do_not_follow_a_clock_that_leaps_ahead_for_a_while` and `clock::tests::a_leap_is_followed_only_once_it_has_lasted`. The first case was run again once, and the payslip opened.
Expected to fail: `clocks::blocks_do_not_follow_a_clock_that_is_wrong_when_the_node_starts`.

**Attack.** Not yet attacked.
