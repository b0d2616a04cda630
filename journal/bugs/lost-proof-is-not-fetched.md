# lost-proof-is-not-fetched: a running key node did not notice that its proof of a ceremony was gone
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** Deleted proofs came back only at the next start, which may be after a restore.

**Cause.** The node stopped looking once all were written.

**Fix.** It reads them every 15 s, for one call to the ledger for each epoch. While a proof still lacks signatures, that can be ten minutes.

**Test.** `the_key_outlasts_a_restore_to_before_the_release_although_half_its_holders_have_left`.
