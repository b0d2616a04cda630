# dropped-backup-keeps-a-fresh-key: without `backup`, a key node went on with a key that its identity could not restore
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** Two refreshes later, two nodes lost their disks and with them their shares.

**Cause.** Any registered key that was on the disk was kept.

**Fix.** A node without `backup` always registers the key of its identity, and reports trouble while its share rests on another.

**Test.** `a_node_whose_backup_is_taken_away_goes_back_to_the_key_of_its_identity`.
