# veiltest-passes-a-lost-balance: The guide's test passes a contract that forgets `allowThis`

**State:** fixed

**Found by.** An independent test of the guide for contract authors.

**How it showed.** The guide's jar without `allowThis` passed its test. On a ledger its second deposit reverted, and the balance could never be computed on again.

**Cause.** forge runs a whole test as one transaction, so rights in transient storage lasted from call to call.

**Fix.** The guide runs `forge test --isolate`, and `startVeil` fails with that advice if two calls share a transaction. The mock cannot end a transaction by itself, so authors have to add that option.

**Test.** `test_aContractThatForgetsAllowThisLosesItsValueAsOnALedger` and `test_theMockRefusesATestThatIsOneTransaction` in `contracts/test/Mock.t.sol`.
