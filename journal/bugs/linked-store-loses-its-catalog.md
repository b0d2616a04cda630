# linked-store-loses-its-catalog: A lost catalog behind a link is taken for a disk that is away

**State:** fixed

**Found by.** An independent test of the fixes to operators.

**How it showed.** With `values` as a link and its `catalog` deleted, the operator exited 1, and said to mount a disk that was mounted.

**Cause.** The fix of [linked-values-folder-is-unlinked](linked-values-folder-is-unlinked.md) looked only for the catalog.

**Fix.** The disk counts as away only if `segments` is missing too. Otherwise the store is rebuilt.

**Test.** `a_link_to_the_values_is_kept_while_their_disk_is_away_and_when_they_are_begun_anew` in `nodes/operator/src/store/tests.rs`.
