# statements-over-the-gas-cap: a firm that had paid 80 times in a year got no statements

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** Under a cap of 2^24 gas, `payroll statements` failed for a firm of eight.

**Cause.** `showYear` replayed every entry of eight workers in one call.

**Fix.** That of [employer-blocks-collect](employer-blocks-collect.md): no worker has more than 31 entries to replay. A record that earlier code left is summed by the worker's next payment.

**Test.** `test_noNumberOfPayments…` in `Strangers.t.sol`.
