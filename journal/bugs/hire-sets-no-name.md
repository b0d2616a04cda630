# hire-sets-no-name: hiring an employee who had no name said done, and set none

**State:** fixed

**Found by.** An independent test of files, as a suspicion.

**How it showed.** A file with names was called done "as the file says", and the staff stayed nameless.

**Cause.** Those who work here were skipped, and the review compares only names that exist.

**Fix.** They get the file's name, in a step of their own. A name that exists is still changed only by `terms`.

**Cost.** A hire reads the profiles of its rows once more.

**Test.** `firms/names.rs`.
