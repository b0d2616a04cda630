# mirror-hides-an-old-copy: nodes behind a restarted mirror never stopped an old copy
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** The copy replaced final blocks and confirmed payments, and only the mirror halted.

**Cause.** A mirror passes on no call until it has caught up, which it never does with such a source.

**Fix.** A mirror, and so a backup, keeps and shows certificates itself.

**Test.** `a_mirror_stops_an_old_copy_even_after_its_own_restart`.
