# newcomer-that-nobody-reaches: a newcomer with a wrong URL got a seat
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** One that registered `https` and had no TLS was seated, and its committee had a member fewer.

**Cause.** Nothing tried the URL before the change.

**Fix.** `veilpay committee` calls each newcomer that has registered, and needs `--yes` if one does not answer within 15 s. One that registers only after the approvals is not tried.

**Test.** `a_command_outwaits_a_ledger_that_lacks_a_block_and_names_a_newcomer_that_nobody_reaches`.
