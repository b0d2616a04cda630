# backup-named-snapshot-ends-the-log: a copy named `snapshot` replaced the live block log
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** After a backup into `ledger/snapshot`, the next start renamed its older log over the live one.

**Cause.** Every node took any `snapshot/` for a replica's finished download.

**Fix.** Only a replica installs a download, and its name is `.incoming-snapshot`.

**Test.** `no_file_is_deleted_or_replaced_for_its_name_alone`.
