# repeated-terms-says-not-sent: under a second approver, a repeated `terms` that had taken effect said "not sent"

**State:** fixed

**Found by.** [An independent test of wallets and spares](../checks-of-wallets-and-witnesses.md).

**Cause.** Setting terms has steps however often it is prepared, so a spent proposal was replaced by a new one.

**Fix.** If the proposal was sent whole, is for this very job, and all that it set still holds, the job is done. The same goes for the name, the rates and the payees, and since `2a123bb6` for the sponsor, which had been missed.
The test of [a spent proposal](spent-proposal-says-done.md) named one sponsor twice in a row, and so demanded this very bug. It now names another in between, as that bug's report did.

**Test.** `terms_that_their_proposal_has_set_are_done_while_they_hold`, `a_sponsor_that_its_proposal_has_named_is_done_while_it_is_named`.
