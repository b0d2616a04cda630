# restored-folder-called-old: a restored folder was refused once it had the ledger's usual name
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** Exit 3, "it is an old copy", though it was the newest.

**Cause.** The note had the length of the log that was given up.

**Fix.** It has the chain's mark and its newest block, and a later restore counts for more than any block.

**Test.** `a_lone_node_refuses_an_old_copy_of_its_folder_until_that_is_restored`.
