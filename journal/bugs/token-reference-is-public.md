# token-reference-is-public: anybody could test a guess of a token's reference

**State:** fixed

**Found by.** A review of the manual's warnings. It said "put no secret in it".

**How it showed.** The ledger showed `keccak256("rent-may")` beside a transfer whose amount is secret. A firm's deposit showed the hash of its `--reference` in the same way.

**Cause.** The idempotency key was the reference's plain hash.

**Fix.** It depends on [a secret that the token keeps](../keying-a-tokens-references.md). The plain hash is still looked up, so what an earlier release did counts as done.

**Test.** `sdk/test/token-references.test.ts`, `contracts/test/payroll/References.t.sol`, and the sequels of `testing/frozen`.
