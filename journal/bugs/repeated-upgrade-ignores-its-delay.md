# repeated-upgrade-ignores-its-delay: `network upgrade` said "Upgraded" and kept the first run's delay
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** A repeat with a corrected `--change-delay` exited 0.

**Cause.** The file that was there was compared only by its label.

**Fix.** A delay that is given must be that file's.

**Test.** `a_released_network_on_anvil_is_upgraded_by_a_stranger_and_opens_whole`.
