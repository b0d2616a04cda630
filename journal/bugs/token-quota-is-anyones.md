# token-quota-is-anyones: a stranger could make every spend of a token best effort

**State:** fixed

**Found by.** A review of the manual, which stated it.

**How it showed.** 45 spends of $0 by an account with no money emptied a bucket of 20 core-seconds.

**Cause.** The token sponsored every call, and accounts are free.

**Fix.** Anyone's calls are sponsored only while the bucket is at least half full. Below that, an account has eight sponsored calls after each payout by a firm with a quota. So workers and payees have the whole refill, whatever strangers do.
Sponsoring no stranger at all was the simpler design, but would put a landlord behind every payday.

**Cost.** A payout writes one more slot. An account that no firm has paid still shares the upper half with strangers. One call that builds on much unfinished best-effort work can take the bucket below half, and workers then have only the refill.

**Test.** `TokenQuota.t.sol`.
