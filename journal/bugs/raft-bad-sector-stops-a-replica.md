# raft-bad-sector-stops-a-replica: an unreadable file in `raft/` ended every start
**State:** fixed

**Found by.** An independent test with faulty disks.

**How it showed.** The error named no file.

**Cause.** Only a missing file or a wrong checksum counted as damage.

**Fix.** A file that gives an IO error twice is named, and forgotten like a damaged one.

**Test.** `a_file_that_the_disk_cannot_read_is_forgotten`.
