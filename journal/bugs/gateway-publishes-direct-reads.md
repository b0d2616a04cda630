# gateway-publishes-direct-reads: a gateway could put a direct request on the ledger

**State:** fixed

**Found by.** [An independent review](../attacking-the-read-path.md).

**How it showed.** Whoever had seen a direct request could send it to `Decryption.submit`. The ledger then showed who read which handles, though no amount.

**Cause.** Each request was signed, and the gateway and all key nodes had to read it to check it.

**Fix.** A direct read has no signed request any more. Its reader signs [a permit](../sessions.md), which names no handle and which the ledger does not take (b79e3740).
A gateway can still tell of a read, but cannot prove it.

**Test.** `whoever_replays_a_call_gets_only_sealed_bytes_and_nothing_at_another_gateway`, and the vectors of a permit, which hold no handle.
