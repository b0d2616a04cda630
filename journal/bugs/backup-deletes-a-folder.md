# backup-deletes-a-folder: `backup --to` deleted any subfolder named `index`
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** `backups/index/2026/register.csv` was gone after a backup into `backups`, with exit 0.

**Cause.** Whatever was at `index/` counted as a damaged index, and was deleted for a rebuild.

**Fix.** A node refuses a folder whose `index/` holds a name that no index has, before it writes anything. See [the audit](../deleting-only-our-own.md).

**Test.** `no_file_is_deleted_or_replaced_for_its_name_alone`.
