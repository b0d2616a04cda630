# revoke-over-the-gas-cap: under Ethereum's cap on gas, a firm of 200 could never revoke a tax authority's access
**State:** fixed

**Found by.** An independent tester of the clients.

**How it showed.** On anvil with Osaka's rules, `payroll revoke` exited 4 every time, with "intrinsic gas too high", and the authority went on reading. It began at about 770 figures. That breaks Y22 and D11.

**Cause.** A revocation of 800 figures is estimated at 13.6 million gas, which fits. The clients' margins took it past the cap. The test of [osaka-gas-cap](osaka-gas-cap.md) had looked at the gas that is used, which is less by its refunds.

**Fix.** In both clients, a margin ends at the cap if the estimate is below it. A browser wallet still chooses its own margin.

**Cost.** An estimate near the cap has a smaller margin, also on a chain with no cap. The largest revocation keeps 23%.

**Test.** `no_margin_takes_an_estimate_that_fits_past_ethereums_cap`, and `apps/web/test/gas.test.ts`. Both failed without the fix.

**Attack.** An independent tester ran the first case again on 9cce68b, on anvil with Osaka's rules, for firms of 200 and of 450. The estimate was 13,566,093 for both.
`payroll revoke` exited 0, and the authority's next read was denied. The pages were not run.

**Commits.** 9cce68b.
