# stale-denial: the SDK confirmed a gateway's false "denied" against a stale head

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the gateways and read clients.

**How it showed.** A bad gateway said "denied", and the one call for the head reached a stale backend. `decrypt` threw `AccessDeniedError`, though the client had seen a newer head.

**Cause.** The check took any head. And the SDK reads through a client of its own, which knew nothing of the blocks that the application had seen.

**Fix.** The check, and the search for lists, use `getNewestBlock`. What it has seen is now kept for a connection and not for a client, so the SDK and the application share it.

**Cost.** None. A client that has never seen a newer head can tell a stale backend only by its mark ([stale-figures](stale-figures.md)).

**Test.** The second test of `sdk/test/false-denial.test.ts`, which is the first case, and passes. It now also has a head that only the application saw.

**Attack.** An independent review read it and ran its test, which is stricter than the given one. It found nothing beyond the cost above.

**Commits.** 2ec2c65.
