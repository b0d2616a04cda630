# change-drops-evidence: the next exhibit erased older evidence from the disk

**State:** fixed

**Found by.** An independent test of the operator's tools.

**How it showed.** After a removal, the next wrong vote left no file with the earlier signature.

**Cause.** That of [`seat-change-erases-evidence`](seat-change-erases-evidence.md). Only what was shown was written back.

**Fix.** The file only gains exhibits.

**Test.** `evidence_follows_its_liar_through_an_upgrade_to_another_seat_and_out_of_the_committee`.
