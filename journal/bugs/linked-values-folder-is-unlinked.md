# linked-values-folder-is-unlinked: an operator deleted the link to its large disk

**State:** fixed

**Found by.** An independent test of disk faults.

**How it showed.** One start before the disk was mounted deleted the link `values`, and copied all history to the small disk.

**Cause.** A store without a catalog was discarded by removing its folder.

**Fix.** A link to a folder without a store is an error that says what to do. A damaged store is emptied where it is.

**Test.** `a_link_to_the_values_is_kept_while_their_disk_is_away_and_when_they_are_begun_anew`.
