# instalments-go-to-a-keyless-wallet: a dismissal returned instalments to an address that could not spend them

**State:** fixed

**Found by.** An independent test of the core.

**How it showed.** A worker in instalments recovered to a contract wallet and was dismissed. What it had repaid was credited to the wallet itself.

**Cause.** The recovery had named the wallet as its own reader, and a dismissal cannot wait for a key.

**Fix.** That of [wallet-spare-is-refused-halfway](wallet-spare-is-refused-halfway.md). For a recovery that 0.2.0 made, the wallet's first reader can fetch whatever was credited to the wallet, with `recovery use`.

**Test.** `test_onlyItsOwnerCollects…` in `Money.t.sol`, and `test_aWalletThatRecoveredUnderEarlierCode…` in `Release.t.sol`.
