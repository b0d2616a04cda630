# balance-warns-the-wrong-people: two pieces of advice about `--wallet` were false

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** Every plain employer was told to give `--wallet` with its own address, and a wallet that had collected was sent to a command that showed $0.00.

**Cause.** The warning did not leave out the signer itself, and the advice assumed the signer's own key.

**Fix.** Both tell a wallet from a key.

**Test.** None in `make test`. The script that found it passes.
