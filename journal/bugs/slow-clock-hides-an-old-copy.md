# slow-clock-hides-an-old-copy: an old copy whose clock was behind ignored true certificates
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** Once it had reached the true height, it ran on without a confirmed payment.

**Cause.** Its timestamps stood still, so its blocks passed for the earlier ones.

**Fix.** A start whose clock is behind its chain notes that its time is unknown. It then loses every comparison.

**Test.** `a_certificate_stops_an_old_copy_whose_clock_is_behind`.
