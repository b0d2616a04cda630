# payee-wallet-deployed-later: a payee whose address became a contract wallet was credited, and blocked a handover

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** $1,000 went to a contract that could never spend it, and `officers` exited 4.

**Cause.** Payees were checked only when they were set, and a handover set all six again.

**Fix.** Each new run checks them, and `pay` names the one to replace. A handover checks only those that it changes. A wallet that is created while a run is due still gets that run's share.

**Cost.** 28,000 gas for each run.

**Test.** `test_aPayeeThatBecomesAWallet…` in `Payees.t.sol`.
