# lone-node-exits-on-a-full-disk: a lone node exited if the disk filled while it made its index
**State:** fixed

**Found by.** An independent test with faulty disks.

**How it showed.** Exit 1, "StorageFull".

**Cause.** A full disk was told by its error number, which a library had hidden.

**Fix.** It is told by the error's kind.

**Test.** `a_full_disk_is_no_damage_even_if_a_library_has_reworded_the_error`.
