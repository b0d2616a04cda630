# note-refuses-the-newest-folder: an old copy's note kept the true folder from starting
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** After a copy had run past the true height, the newest folder was refused on that machine as old.

**Cause.** The note had only a count of blocks.

**Fix.** It names the same starts as [a certificate](old-copy-halts-the-true-ledger.md).

**Test.** `neither_the_note_nor_a_certificate_of_a_copy_that_got_further_stops_the_true_chain`.
