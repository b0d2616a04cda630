# forgiven-overruns: what 9e6c53dc forgives had never been played by a hostile sender
**State:** fixed

**Found by.** A review of the second release, by reading.

**How it showed.** It did not. A sender that alternates cheap and overrunning transactions, or averages just under 40 ms, is not marked slow, and might have kept others out (L16).

**Cause.** The change was made for a large firm on a busy machine, and tested only with that.

**Fix.** Only the test was missing. Below the network, one honest sender with transactions of 1 ms was in every wave, and got so many into its worst block of a second:

| The hostile sender's runs, in turn | Honest transactions |
|---|---|
| 39 ms | 26 |
| 79 ms | 202 |
| nothing, an overrun | 147 |
| nothing three times, 149 ms | 260 |
| nothing, an overrun, 149 ms | 114 |

So L16 holds, and the change stays. Its cost is the first row, which would be about 50 with the earlier limit of 20 ms.

**Test.** `a_sender_that_uses_all_that_is_forgiven_leaves_another_twenty_transactions_a_second`.
