# year-inside-run: the rest of an interrupted run was booked in another tax year, or at other rates

**State:** fixed

**How it showed.** December stopped after one worker. After a new year or new rates, the other's December was missing from that year's taxes, or had another net.

**Cause.** Nothing tied the year or the rates to a run.

**Fix.** The contract refuses both changes while a run is unfinished. The rest of an abandoned run is a new run, with the year and rates of its own time. `abandon` says so. We did not refuse that, since wrong rates are a reason to abandon a run.

**Cost.** Neither can change until the run is finished or abandoned.

**Test.** `allWorkersOfARunArePaidInOneTaxYear` and `allWorkersOfARunArePaidAtTheSameRates`, now in `PayFiles.t.sol`. They are the first cases, and pass.

**Attack.** Not yet attacked.
