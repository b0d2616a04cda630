# seat-change-erases-evidence: a change of members erased the evidence against a liar

**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** Once an honest operator with a lower seat was removed, no key node showed the liar's vote any more.

**Cause.** An exhibit named a seat, and a start kept only those whose signer still had that seat.

**Fix.** An exhibit names its signer's address, and is shown with its present seat, or its last. No exhibit is ever taken out of the file. An operator names its own files of evidence by address too.

**Test.** `evidence_follows_its_liar_through_an_upgrade_to_another_seat_and_out_of_the_committee`.
