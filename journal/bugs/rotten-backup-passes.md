# rotten-backup-passes: `backup` exited 0 on a copy that `restore` refused
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** With one byte of an old record changed, a second backup said that it had checked every block.

**Cause.** The check ran in the background, and nothing waited for it or read its verdict.

**Fix.** `backup` reads every record back, fetches a damaged block again and writes it in place, and fails if it cannot. The first version mended only records that the index covered, and the test found a copy whose index lagged. A mirror now cuts its log at damage beyond its index. Replicas and mirrors use the same mending after 30 s. It costs each backup a read of the whole copy.

**Test.** `a_backup_mends_its_own_damage_and_outlasts_the_archive_of_its_source`, `a_replica_fetches_a_damaged_block_again`.
