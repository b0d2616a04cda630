# cancelled-pay-is-released: a pay that was cancelled after its steps was still paid

**State:** fixed

**Found by.** An independent reading of the client.

**How it showed.** The approver cancelled a proposal whose payments were due. The employer's command, or its repeat, then paid them for good.

**Cause.** `cancel` voided only the steps that were not taken, and a repeat with no steps left never looked at its proposal.

**Fix.** `cancel` holds the run that its approval last paid into, which stops any funding. [Only a release](running-pay-lifts-a-cancels-hold.md) ends that hold.

**Cost.** 20,000 gas for each proposal to pay.

**Test.** `e2e/clerks/second_thoughts.rs`.
