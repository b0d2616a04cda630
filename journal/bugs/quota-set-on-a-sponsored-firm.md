# quota-set-on-a-sponsored-firm: `quota set` said that a firm had no quota, while it drew on its sponsor's
**State:** fixed

**Found by.** An independent test of a running network.

**How it showed.** `quota set FIRM --capacity 0 --refill 0` said that the firm "has no quota". Its work stayed covered.

**Cause.** The command printed the bucket that it had set, and a sponsored firm never uses its own.

**Fix.** It says whose quota pays, and which address to set instead. `--json` has that as `draws_on`. Refusing would have been worse: a sponsor could then have named a sponsor of its own, to keep the registrar from its bucket.

**Test.** `a_file_that_exceeds_the_quota_is_warned_of_and_then_done_in_full`.
