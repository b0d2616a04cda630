# withdrawal-to-a-founding-contract: money was withdrawn to the first release's contracts

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** On an upgraded network, `token withdraw` and `moveTokens` sent $100 to the old Decryption contract.

**Cause.** Both clients' lists lacked the founding contracts.

**Fix.** The token's client takes its list from `Contracts::addresses`, as payroll does. The SDK adds the same.

**Cost.** None.

**Test.** `the_contracts_of_an_upgraded_network_include_those_that_it_began_with`, in `crates/protocol/src/contracts.rs`. For the SDK, "nothing is withdrawn to a contract that an upgraded network began with", in `sdk/test/token-guards.test.ts`.
