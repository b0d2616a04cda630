# restore-revives-a-nomination: nominations of a registrar that were taken back counted again after a restore

**State:** fixed

**Found by.** An independent test of the fix of [registrar-cannot-be-replaced](registrar-cannot-be-replaced.md). No release had it.

**How it showed.** Two of four key nodes named a key, and took that back after the backup. After the restore, one more nomination replaced the registrar.

**Cause.** Nominations were kept by the count of replacements, which a restore takes back.

**Fix.** They are kept by `round`, which adds `Restores.mark()` to that count.

A replacement that a restore has lost must be repeated, like a change of operators. Suspending the key at every restore was weighed. It would stop all grants until nine key nodes had acted, to guard against a thief who can only delay.

**Cost.** Key nodes who were half way through a replacement name the key again.

**Test.** `test_aRestoreVoidsEveryNomination` in `Registrar.t.sol`.
