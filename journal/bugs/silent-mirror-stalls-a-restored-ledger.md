# silent-mirror-stalls-a-restored-ledger: after a restore, one silent endpoint of two slowed every call
**State:** fixed

**Found by.** An independent test of the fix of [restored-replica-takes-clients](restored-replica-takes-clients.md).

**How it showed.** `pay` exited 6, or took over 150 s where it had taken 5.

**Cause.** A mark was remembered only if most of all endpoints showed it, so each call waited for the silent one.

**Fix.** If most of those that answer show it, both clients remember it for 30 s. So a client that met a lone restored replica while both others were down can stay with it for that long after they return.

**Test.** `an_endpoint_that_gives_no_mark_of_a_restore_is_not_asked_for_it_at_every_call`, and its twin in `sdk/test/transport.test.ts`.
