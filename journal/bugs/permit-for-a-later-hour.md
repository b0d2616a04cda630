# permit-for-a-later-hour: a page could have a wallet sign today for next month's pay

**State:** fixed, in d3b9243f. No release had permits.

**Found by.** [The design of permits](../sessions.md) admitted it.

**Cause.** A permit counted in the hour before its expiry, and nothing showed when it was signed.

**Fix.** A permit names a final block by its number and hash. A key node refuses it unless it or its endpoint has that block, and its own final block is less than two hours younger.
The age is held against the ledger's time and not the clock, so an idle chain's last block serves for ever: there is no later pay to leak. If the endpoint answered from a later block than the node's own, that block's time counts.

We had thought that this needs a round trip and an hour of hashes at every node. It needs neither:

- The Rust client already reads a final header to connect. The SDK reads one beside the key nodes' keys.
- A key node that has just started asks its endpoint for a block when a permit names it, and for none twice.
- Gateways check nothing. Once five key nodes say `Outdated`, the read has expired. The client checks that at its own endpoint, and signs again.

The bundled ledger's hashes could be foreseen while it was idle, so each header now has a random `parentBeaconBlockRoot`. On another ledger, the cure holds as far as nobody can foresee a hash.

**Cost.** A permit has 34 bytes more. A key node that has no ledger at all cannot serve a permit that names a block which it never saw. A reader who has had no ledger for two hours cannot read old values, where it could before.
A clock that is far ahead still waits for an idle chain's next block, since a permit still counts only in its last hour.

The format of accounts was deleted with this, with its vectors and its two tests. No contract or node had come to use it.

**Tests.** `a_permit_that_was_signed_for_a_later_hour_opens_no_later_pay` and the two after it, at the key node; `no_blocks_hash_can_be_foreseen`; and one for each client that it signs again.
