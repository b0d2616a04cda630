# withdrawal-is-no-sign-of-life: a replaced key that withdrew from its own firm still counted as lost

**State:** fixed

**Found by.** An independent attack on the fix of [upgrade-opens-a-key-in-use](upgrade-opens-a-key-in-use.md).

**How it showed.** A helper gave `--keys-are-lost`, and had the $8,000 that the worker had withdrawn as an employer.

**Cause.** The token and the search of the logs counted only a worker's requests as use.

**Fix.** After any takeover, the client fetches nothing from a key that has since been credited by a firm whose employer it is.

**Cost.** A search of the logs since the takeover. If they are pruned, the contract's own rule decides, unless the takeover was under 0.2.0.

**Test.** `a_key_that_withdraws_from_its_own_firm…` in `firms/former_keys.rs`.
