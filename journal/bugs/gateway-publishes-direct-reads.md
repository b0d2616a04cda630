# gateway-publishes-direct-reads: a gateway can put a direct request on the ledger

**State:** open

**Found by.** [An independent review](../attacking-the-read-path.md).

**How it showed.** Whoever has seen a direct request can send it to `Decryption.submit`. The ledger then shows who read which handles. It shows no amount, and the read is not delayed.

**Cause.** A request is signed, and the gateway and all key nodes must read it to check it.

**Fix.** None was built. `submit` could deny what permanent grants allow, and that would pass the test. But the transaction would hold the signed request all the same, as could any other transaction or web page, and its signature proves the read to anyone.
Hiding it from the gateway would leave 13 key nodes who can do the same. Whoever sees a request can always tell of it. Left to try is to take away the proof, with a MAC for each key node in place of the signature.

**Test.** `whoever_has_seen_a_direct_request_cannot_put_it_on_record` is expected to fail.
