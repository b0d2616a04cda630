# checkpoints-over-cap: with 35 operators or more, a backlog of checkpoints passed Ethereum's cap on gas

**State:** fixed

**Found by.** A search for other forms of [osaka-gas-cap](osaka-gas-cap.md). Who made it is not recorded.

**How it showed.** It was found by reading, in a search for other forms of [osaka-gas-cap](osaka-gas-cap.md). An operator puts up to 32 checkpoints in a transaction. With a quorum of 24 that declares 17.3 million gas, and the cap is 16.7 million. Such a ledger refuses the transaction, and the operator later takes the same 32 again (D11). No network of that size was run.

**Cause.** The count was fixed, and the gas for each checkpoint grows with the quorum.

**Fix.** A transaction takes only as many as fit the cap, which `crates/chain` now names for the operator and the payroll client alike.

**Cost.** None up to a quorum of 23. With a quorum of 43, a transaction holds 18 checkpoints.

**Test.** `a_backlog_of_checkpoints_fits_ethereums_cap_with_any_quorum` in the operator's `recorder.rs`. Without the fix it fails at a quorum of 24.

**Attack.** An independent review only read it. A committee has at most 64 members, so the test covers every quorum, and a transaction holds at least 12 checkpoints. Those that are left out keep their turn, and go into the next transaction. The other fixed amounts of gas fit: a dealing declares at most 6.6 million, and a gateway closes a batch at 8 million. Nothing broke. No network of that size was run.

**Commits.** ec4d76e.
