# move-races-a-clerk: a dismissal and a salary cut during a move were lost
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** Both exited 0 in the old firm while a move stalled. The new firm paid the dismissed worker and the old salary. That breaks C2 and Y16.

**Cause.** Nothing tied the mark that the staff is copied to the state that was copied, and after the mark every dismissal looks like the move's own.

**Fix.** The mark names the old firm's version of its terms. A dismissal does not raise that, so `dismiss` also dismisses in a new firm that is waiting, and the move compares the staff once its copy is final. After the mark the old firm's commands refuse. One that was already on its way looks again once it is final, and exits 8. [The options](../a-moved-firm.md) are in the journal.

**Cost.** Each change of an old firm takes two more reads. A move that meets a change exits 4, and is run again. A program that calls the old contract by itself is stopped only by the version, so its dismissal in the last seconds of a move can still be lost.

**Test.** `a_change_during_a_move_reaches_the_new_firm_or_is_refused`, in `e2e/clerks/moved.rs`.
