# disk-error-exits-3: a passing disk error ended a node for good

**State:** fixed

**Found by.** An independent review of b170554, which gave nodes failing disks.

**How it showed.** An operator whose data folder gave input/output errors for 12 s ended with code 3. So did any node that was started on an empty folder of a full disk. The documented service manager restarts no node after that code.

**Cause.** Every error in loading a node's files counted as a bad configuration, and opening the folder's lock is part of that. A running operator got there by restarting itself.

**Fix.** One place judges the end of every kind of node. An error of the system counts as the configuration's only if it speaks of the path or of permission. Any other ends the node with 1.

**Cost.** A folder that is mounted read-only by mistake is tried again and again, since a disk that the kernel has just remounted looks the same.

**Test.** `a_disk_error_that_may_pass_is_not_called_a_bad_configuration`, for three roles, three files and four errors. It fails on b170554.
