# proposal-shows-amounts: whoever saw a proposal could read its amounts, and all names

**State:** fixed

**Found by.** A reading of the source and the manual.

**How it showed.** The file had the seed of the job's inputs and the firm's secret. The page's also had the whole order.

**Cause.** The two officers shared no key.

**Fix.** The firm keeps a key for its present officers, and all of the file but its root, version, expiry and countersignature is sealed under it. See [the design](../renewing-secrets.md).

**Cost.** The officers' first proposal takes a transaction, and each reading of one a decryption. An approver that is a contract wallet sends one transaction for each signer, who can open proposals until the officers next change. A network must have released the new code.

**Test.** "a proposal holds no secret, and an approver who has left reads no later note", in `apps/web/test/former-keys.test.ts`, and `Secrets.t.sol`.
