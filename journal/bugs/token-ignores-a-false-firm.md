# token-ignores-a-false-firm: a mistyped firm made `token send` pay in another token

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** With one wrong digit in `--payroll`, $200 went out in the network's token, and again in the firm's once that was corrected.

**Cause.** Every address that was no firm counted as a firm without a token.

**Fix.** Only a genuine firm of the first release does. Any other address exits 3.

**Test.** `e2e/clerks/gasless.rs`.
