# held-up-recovery-address: a held-up choice of recovery address replaced a later one

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A relayed `recovery set` arrived after the worker had named another address with its own gas.

**Cause.** A direct call did not use up the nonce of relayed calls.

**Fix.** A direct `setKeys` does.

**Test.** `test_aChoiceThatARelayerHeldUp…` in `Recovery.t.sol`.
