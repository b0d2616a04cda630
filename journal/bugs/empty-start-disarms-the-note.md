# empty-start-disarms-the-note: one start on an empty folder let an old copy pass
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** A service manager started the node on a new disk. The snapshot that was put there afterward replaced final blocks.

**Cause.** There was one note for each path, and a new log took it over.

**Fix.** There is one for each path and chain, and none is deleted.

**Test.** `a_lone_node_refuses_an_old_copy_of_its_folder_until_that_is_restored`.
