# buried-credits: very wide credits could bury smaller ones

**State:** fixed

**Found by.** A review of the journal, which stated it.

**Cause and fix.** Those of [stranger-buries-credits](stranger-buries-credits.md), as an independent review confirmed from the source.

**Test.** Those of that entry, and `test_noFirmCanCreditWhatABalanceCouldNotTakeIn` in `Strangers.t.sol`. No test reaches the clients' spend of zero, or `BalanceFull`.
