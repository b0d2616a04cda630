# second-signer-draws-a-reference-again: a wallet's second signer drew a used reference again

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** One reference drew once for each signer.

**Cause.** That of [new-signer-draws-a-reference-twice](new-signer-draws-a-reference-twice.md).

**Fix.** The same.

**Cost.** The same.

**Test.** The same.
