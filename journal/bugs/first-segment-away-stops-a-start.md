# first-segment-away-stops-a-start: a node did not start while its archive was not mounted
**State:** fixed

**Found by.** An independent test with faulty disks.

**How it showed.** It called its log corrupt.

**Cause.** The log's salt was only in its first file.

**Fix.** `blocks.salt` repeats it once there is a second file. Without that copy, the error names the link.

**Test.** `a_node_outlasts_an_archive_that_is_away_at_its_start_and_later_hangs`.
