# copy-from-before-a-restore-runs: after a restore of a backup, no node can halt the lone ledger's earlier folder
**State:** open

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** That folder was started in the restored one's place, on another machine, and confirmed transactions. The other nodes waited for their final blocks.

**Cause.** A backup has a salt of its own, so the earlier folder cannot check the restored chain's certificates.

**Fix.** None. Anyone can back up and restore a ledger, so a folder that believed such a chain could be halted by any stranger. It would take a secret that outlasts the lost disk, as the replicas' does, and a lone node has none.

**Test.** Expected to fail: `a_certificate_of_a_restored_backup_stops_the_folder_that_was_given_up`.
