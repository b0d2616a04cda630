# pad-scale-panics-without-a-key: `up --pad-scale` panicked once an operator's key was gone

**State:** fixed

**Found by.** An independent test of the fix of [up-needs-the-key-of-one-who-left](up-needs-the-key-of-one-who-left.md).

**How it showed.** A panic, where `up` alone started. No release had it.

**Cause.** It looked up every founding operator, also those that are now left out.

**Fix.** It goes over those that have a key.

**Cost.** None.

**Test.** `a_key_that_is_missing_or_wrong_stops_up_before_it_changes_anything`.
