# old-copy-halts-the-true-ledger: a certificate of an old copy halted the true ledger for good
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** A copy ran past the true height, and was stopped. The newest folder was put back, and halted when a gateway showed it the copy's certificate.

**Cause.** A certificate named one block, and any block above the head passed for a lost one.

**Fix.** It also names an early block of each of the last 16 starts, kept in `blocks.starts`. Where two chains part, the one with the earlier block is the true one. If a copy was started more often than that, the true chain still halts, and must be restored from its own folder.

**Test.** `neither_the_note_nor_a_certificate_of_a_copy_that_got_further_stops_the_true_chain`.
