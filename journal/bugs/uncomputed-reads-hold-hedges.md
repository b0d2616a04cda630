# uncomputed-reads-hold-hedges: reads that waited for operators held back hedged calls for old values

**State:** fixed

**Found by.** An independent test of the read path, by reading. A test of the gateway's pool then repeated it.

**How it showed.** While 13 tenants each had a read that waited for operators, every hedged call for an old value was held for 5 s or more, although key nodes were idle. So a silent gateway cost such a read that much, and not 0.3 s.

**Cause.** A read that was late while its value was being fetched counted as a late old value for good, even if no checkpoint turned out to hold it.

**Fix.** It counts as a new value once the fetch has failed.

**Cost.** None.

**Test.** `reads_that_turn_out_to_wait_for_operators_hold_no_hedged_call_for_an_old_value` failed before.
