# late-word-passes-every-copy: an operator's word stayed in the folder, and vouched for every snapshot
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** `blocks.newest` was made just after a node had vouched. A later snapshot took it along, and started on another machine without a confirmed payment.

**Cause.** Nothing tied the file to a folder, a block or a place.

**Fix.** The word is now a file in `--state-dir`. Its name follows from the folder's path, its last block and the restore that last ran there, so no copy has it, and it is void once the ledger has run.

**Test.** `a_folder_that_last_ran_elsewhere_starts_only_on_its_operators_word_for_that_folder_and_place`.
