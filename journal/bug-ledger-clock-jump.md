# ledger-clock-jump: two seconds of a wrong clock on the ledger stopped every read
**State:** partly fixed

**How it showed.** The ledger's clock was a day fast for 2 s. From then on every request had "expired", and restarting did not help.

**Cause.** A timestamp could rise by any amount, and can never fall.

**Fix.** A node compares its clock with its uptime. When the clock leaps ahead by more than a minute, it logs an error, and blocks keep to the time that has really passed. It follows the clock once the leap has lasted an hour.

**Still open:** a clock that is wrong when the node starts, or for over an hour. To the node the first looks like a long outage, and doubting it would date pay runs wrongly after every real one.
Reads now survive both (see below). But contracts see that future date, standing still, until it comes.

**Cost.** A true correction of over a minute reaches the blocks an hour late, unless the node is restarted.

**Test.** `clocks::blocks_do_not_follow_a_clock_that_leaps_ahead_for_a_while` and `clock::tests::a_leap_is_followed_only_once_it_has_lasted`. The first case was run again once, and the payslip opened.
Expected to fail: `clocks::blocks_do_not_follow_a_clock_that_is_wrong_when_the_node_starts`.

**Attack.** An independent review set the clock a day **back** for a second. The fix took its correction for a leap, and timestamps stood still from then on, as they would have for an hour.
A second leap was also believed as soon as the first had lasted. Each leap is now doubted by itself, in either direction: `clock::tests::a_clock_that_falls_back_and_is_put_right_is_followed_at_once`
and `a_second_leap_is_not_believed_because_the_first_has_lasted`.

It also added the other half of the fix. When the ledger confirms that a request has expired, and the client's own clock says that it has not, the client signs it again, dated by the ledger.
That costs a second signature for each read while the ledger is ahead. The tests are the Rust client's `a_ledger_whose_clock_was_once_far_ahead_stops_no_read`, and the SDK's
"a ledger whose time is a day ahead of the reader’s stops no read", on a real network.

A second independent review read both repairs, ran the tests in `clocks.rs`, and broke neither. It followed a clock that is wrong at the start and then put right, leaps in both directions, and a leap during a doubt.
A client signs again only after the ledger itself has confirmed the expiry, and only until its time-out, so a gateway cannot make it sign. The changed tests have the same assertions as before.
Two costs remain. A follower may not look at its clock until it leads, and the hour of doubt then begins. And a request that was dated by a ledger which lies about the time stays valid for that long.

**Commits.** b4c8cdf, f7155ed, 32d3232.
