# full-backup-voids-a-refresh: while a backup disk was full, each refresh dealt to the old key
**State:** fixed

**Found by.** An independent test with faulty disks.

**How it showed.** Copies of three key nodes' folders held shares two refreshes later.

**Cause.** A failure to make a fresh key was only logged, and the spent one stayed registered.

**Fix.** The node then registers a key that no ceremony deals to. `refresh` names it, and refuses if too few would get a share. The node has no share from then until a refresh after the repair. For a node that is down, and so cannot do that, the command prints a warning.

**Test.** `key_nodes_whose_backups_fail_go_on_answering_and_get_no_share_for_a_spent_key`.
