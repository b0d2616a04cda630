# full-disk-floods-the-backup: a key node with a full disk wrote a new key to its backup every second
**State:** fixed

**Found by.** An independent test with faulty disks.

**How it showed.** 46 key files in 45 s.

**Cause.** Each try drew another key.

**Fix.** All tries write the same one.

**Test.** `a_disk_that_refuses_the_next_key_leaves_only_one_on_the_other`.
