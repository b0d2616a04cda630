# copy-of-a-fresh-restore-starts: a copy from between `restore` and the first start passed every check
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** That copy was put back after payments, on the same machine and path. It started, and a confirmed payment was gone.

**Cause.** Any folder with `blocks.lost` passed for a restore that somebody had just ordered.

**Fix.** `restore` gives the folder a random name. Its first start takes that away, and notes it in `--state-dir`. A folder whose name is noted is refused before anything in it changes. Comparing `blocks.lost` with the note's height would also refuse a true restore with a low `--reached`.

**Cost.** None. On a machine with another `--state-dir`, and for replicas, such a copy still cannot be told from the restore itself: that belongs to what is open of old-folder-starts-silently.

**Test.** `a_copy_of_a_restored_folder_from_before_its_first_start_is_refused_until_it_is_restored`.
