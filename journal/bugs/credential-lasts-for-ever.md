# credential-lasts-for-ever: a credential's expiry had no upper bound

**State:** fixed

**Found by.** An independent review, by reading. A test then repeated it.

**How it showed.** A node took a credential that expired in a day, or never, against promise R23. A node whose clock was ahead signed such credentials, and whoever saw one could use it at that peer for as long.

**Cause.** Only the lower bound was checked.

**Fix.** A credential with over 90 minutes left names nobody. Its stream is judged again within 10 s, so a corrected clock needs no restart.

**Cost.** A node whose clock is over half an hour ahead of a peer's is served there as a stranger, as one that is behind already was.

**Test.** `a_credential_for_another_node_or_one_that_has_expired_or_was_altered_names_nobody` has the two new cases.
