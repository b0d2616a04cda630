# funding-never-expires: anyone could finish a stopped funding at any later time

**State:** fixed

**Found by.** An independent reading of the contracts.

**How it showed.** In a test of the contract, a proof that a stopped `pay` had left made its payments final over an hour later.

**Cause.** Only a change of the treasury voided a request.

**Fix.** A funding can be finalized for an hour after a request or a release. An approver's `release` renews the proof that it was left.

**Cost.** An approver's release always takes that call.

**Test.** `InFlight.t.sol`.
