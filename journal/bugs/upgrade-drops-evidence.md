# upgrade-drops-evidence: the upgrade dropped all evidence

**State:** fixed

**Found by.** An independent test of the operator's tools.

**How it showed.** No key node showed the votes that it had kept under 0.1.0.

**Cause.** Those were signed for the first Checkpoints contract, and were checked only against the new one.

**Fix.** They are checked against both.

**Test.** `evidence_follows_its_liar_through_an_upgrade_to_another_seat_and_out_of_the_committee`.
