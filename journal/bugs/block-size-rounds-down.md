# block-size-rounds-down: strangers had three times their budget of old blocks read

**State:** fixed

**Found by.** An independent review of the fix of [stranger-backlog](stranger-backlog.md).

**How it showed.** A review of [stranger-backlog](stranger-backlog.md) saw it in the code. In a test, strangers had a key node read 405 MB of 1 MB blocks in a minute, where their budget allows 272. With blocks of just under 2 MB it would be twice that.

**Cause.** A block was charged once more for each whole 2 MB, and what was left over was free.

**Fix.** A budget carries what is left over to the next block. Events are charged as bytes, so there is one measure of size.

**Cost.** A gateway pays for small blocks' bytes too. At worst, with blocks of just under 2 MB, it has 16 read in a second where it had 32 (worked out).

**Test.** `strangers_are_read_four_megabytes_a_second_whatever_the_size_of_the_blocks`, in `nodes/keynode/tests/machine/memory.rs`. It is the first case, and fails without the fix.

**Attack.** An independent review ran the test of [stranger-backlog](stranger-backlog.md), which still passes. By arithmetic, 580 blocks of 20 KB cost each class six blocks more, or three seconds, so that bug is not back. It did not play the audit.

**Commits.** 755d7cc.
