# one-caller-shuts-a-mirror: one address made others' transactions at a mirror wait five seconds
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** It kept 1,500 calls open.

**Cause.** All callers shared 64 places, first come first served.

**Fix.** An address gets at most 16 of them.

**Test.** `one_address_leaves_others_most_of_the_calls_that_can_be_passed_on`.
