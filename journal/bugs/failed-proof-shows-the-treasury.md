# failed-proof-shows-the-treasury: a funding whose proof failed published the treasury

**State:** fixed

**Found by.** [An independent reading of the funding](../checks-of-tables-and-permits.md#what-reading-found). Our clients verify each proof first, so it took another client, or a fault after that.

**Cause.** A failed proof makes its inputs zero, and a check is the treasury less a witness. Played on the code of `6bae5224`, a last batch and a separate request each published the free treasury. An earlier batch of the run published the sum of its bonuses.

**Fix.** [The check is now just the count of failed proofs](../one-check-for-a-funding.md), unless that is zero. The operators see to that, whatever the client sends.

**Tests.** `test_aProofThatFailsPublishesOnlyHowManyHaveFailed`, and `a_public_number_that_is_not_zero_leaves_nothing_of_the_other_value` on the real cipher.
