# junk-operands-first: a returning operator fetched the operands of junk before a salary
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the operators.

**How it showed.** In the engine, best-effort work used four calls' worth of old values, and a covered operation then used a salary. All three peers were asked for the junk's operands, and none for the salary. Anyone can make that line as long as the window holds. This breaks Q6. An earlier trial on four real operators had lost 4.3 s in one run of two.

**Cause.** `OperandFetcher` had one line, in the order of wanting.

**Fix.** It has a line for each tier, and fills calls from the covered one first. An operand that junk wanted first joins that line too once covered work uses it, or pays for the junk. Not fetching for best effort at all was rejected, since such work would then wait for the whole history.

**Cost.** None measured. A salary can still wait for one call for junk that is already out at each peer.

**Test.** `a_salary_is_fetched_ahead_of_the_operands_of_junk` failed before the fix and passes with it. The unit tests of `operands.rs` now give each handle a tier, with the same assertions. Real processes were not run.

**Attack.** An independent review ran the case that had no test, junk that is in memory when it is paid for: `an_operand_of_junk_that_is_paid_for_is_fetched_ahead_of_the_others` passes. By reading, junk may fill the rest of a salary's call, but a peer proves handles in the order asked, and within a budget. The ported unit tests are as strict as before.

**Commits.** ee01355.
