# up-remakes-the-replicas-secret: `up` silently replaced a missing `ledger-secret.key`
**State:** fixed

**Found by.** An independent test of the operators' tools, by reading.

**How it showed.** The manual says that `up` names a key that is missing. Under a new secret, the certificates that nodes hold no longer stop an old copy of the ledger.

**Cause.** [The check of the keys](up-lost-identity.md) is older than the certificates, and left the secret out.

**Fix.** `up` names the file, and says how to make another.

**Cost.** None.

**Test.** `local::up_starts_a_network_whose_first_replica_has_lost_its_folder`.
