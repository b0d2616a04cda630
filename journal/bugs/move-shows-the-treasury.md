# move-shows-the-treasury: anyone could work out the treasury that a firm moved with

**State:** fixed

**Found by.** A reading of the source, while the secrets were being renewed. No release had it.

**How it showed.** The idempotency keys of a move's opening entries could be computed from a guess of the amounts.

**Cause.** That job was missing from the list of those that open the firm's secret, so its keys were made under a secret of zero.

**Fix.** It is in the list.

**Cost.** One more decryption in a move.

**Test.** "nobody can test a guess of the treasury that a firm moved with", in `apps/web/test/former-keys.test.ts`.
