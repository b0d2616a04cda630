# private-note-on-landlord-copy: The employer's note is on the payslip that is meant for others

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** The printable copy had "final warning issued", and no way to leave it off.

**Cause.** The note was always added.

**Fix.** It is left off unless the worker ticks a box.

**Test.** `apps/web/test/office-words.test.ts`.
