# flaky-unexplained: an upgrade on anvil exited 6, and a spend of the SDK ended unknown
**State:** partly fixed

**Found by.** `make test`, once each.

**How it showed.** `veilpay network upgrade` said that it could not reach the ledger, just after a reorganization.

**Cause.** After 5 of 13,055 calls of `anvil_reorg`, anvil had no `finalized` block for 0.75 s, which is three of its blocks. The command asked again for only 0.14 s.

**Fix.** The commands that deploy, fund, upgrade or approve wait 15 s for a ledger that answers but lacks that block. Those of `veilpay committee` also begin a read again if they stalled until the ledger had dropped its block's state.

**Still open:** the SDK's spend was not looked into. `veilpay up --sample` once ended with such a dropped state too, before the fix of [short-stall-says-down](short-stall-says-down.md). Two runs in which it was frozen again and again for 18 blocks did not repeat that.

**Test.** `a_command_outwaits_a_ledger_that_lacks_a_block_and_names_a_newcomer_that_nobody_reaches`.
