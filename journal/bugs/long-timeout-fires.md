# long-timeout-fires: a very long time-out ended a read at once

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `decrypt` with a `timeoutMs` of 2^31 gave up after a millisecond. The Rust client takes such a time-out for a year, and the two are promised to behave alike (C15).

**Cause.** JavaScript fires a timer at once if it is set for more than 2^31 - 1 ms, or for `Infinity`.

**Fix.** A longer time-out counts as that much, which is about 25 days.

**Cost.** None.

**Test.** "a time-out that is too long for a timer does not end a read at once" is the first case. It failed without the fix, and passes with it.

**Attack.** An independent review read it, and it held, also when the clock starts again after a prompt. A time-out of zero or less ends at once. The two clients still differ past 25 days.

**Commits.** 0164371.
