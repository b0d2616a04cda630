# cosigner-empties-the-hired-key: another signer's spare took the tokens of the key that was hired

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** A worker moved to a wallet, and signed for it with her first key. A spare that she never named got her $7,999.

**Cause.** That key's consent, given as the owner, held for every later owner.

**Fix.** A key that reads for a wallet has no heir until it names one.

**Cost.** One write, for contract wallets only.

**Test.** `test_aHiredKeyThatSigns…` in `Recovery.t.sol`.
