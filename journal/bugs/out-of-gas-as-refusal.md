# out-of-gas-as-refusal: a dismissal or a new limit was "refused" if the worker's advance landed first

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the command line under faults.

**How it showed.** `payroll dismiss` exited 4 with "the contract refused: no reason given", and the worker went on drawing.

**Cause.** The gas was estimated while the worker owed nothing, with a quarter to spare. With a debt, both calls also run a program.

**Fix.** The employer's estimated calls get 500,000 gas on top. Payroll gives a reason for every refusal, so a failure without one is no longer called a refusal: the command exits 5 and says to run it again. For a settlement it exits 8, since the request may still stand.

**Cost.** The account must hold the fee of 500,000 more gas, which is not spent.

**Test.** `terms::a_new_limit_and_a_dismissal_land_although_an_advance_settles_after_their_gas_was_estimated`, which fails without the spare gas, and then with exit 5. The first case, run again: the dismissal exits 0, and the worker can draw no more.

**Attack.** An independent review looked for other calls whose gas a worker can raise. The pages add only a quarter to the estimate of a pay batch. It ran a batch in which all 15 workers draw after the estimate, without quota: that adds 19%, so it held (`test_advancesThatSettleAfterAnEstimate…`). The command line's fixed limit for a batch did not: see [dearest-batch](dearest-batch.md).

**Commits.** 4da79d8, 4b86f8d.
