# full-disk-condemns-a-store: an operator could take a full disk for damage
**State:** fixed

**Found by.** An independent test of bad disks, by reading. No run has reached it.

**How it showed.** An error without a number had the store deleted and copied again.

**Cause.** The library for temporary files adds a path to an error, and keeps only its kind.

**Fix.** The kinds of a disk that is full or read-only count as their numbers do, as in the ledger.

**Test.** `a_full_disk_condemns_no_store_even_if_a_library_has_reworded_the_error`.
