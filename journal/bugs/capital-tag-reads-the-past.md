# capital-tag-reads-the-past: `"Finalized"` got an older block from a replica that was behind
**State:** fixed

**Found by.** An independent test of the ledger, by reading.

**How it showed.** A follower that had just been cut off named an older block as final, and did not mark its reply, against L14.

**Cause.** Tags are parsed in any case, but only the lower case made a replica ask its leader first.

**Fix.** Any case does, and any text with an escape.

**Test.** `a_follower_that_was_just_cut_off_and_its_mirror_name_no_older_block_as_final`.
