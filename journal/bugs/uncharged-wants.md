# uncharged-wants: a caller's wants and cancellations cost it none of its time at a key node

**State:** fixed

**Found by.** [An independent review](../checks-of-the-second-release.md), by reading.

**How it showed.** Credit bounds wants, and nothing bounded cancellations. A bad gateway or a stranger could keep the one thread that serves all requests busy beyond its allowance, against promise R23.

**Cause.** That thread measured each message's time, and the stream threw the figure away.

**Fix.** The caller's account pays for it, also for the last messages of a stream that has ended. Each want earns 20 µs, so that an honest gateway's allowance goes as far as before.

**Cost.** None was measured.

**Test.** `a_caller_pays_for_the_machines_time_even_if_it_hangs_up_at_once` holds the account. No test floods a real key node with cancellations.
