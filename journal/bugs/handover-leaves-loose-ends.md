# handover-leaves-loose-ends: a handover redirected a withdrawal, and broke the register

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** The waiting $1,000 went to the new employer, and one earlier line failed the whole register.

**Cause.** As in [handover-loses-registers](handover-loses-registers.md). The contract moved the withdrawal on purpose.

**Fix.** A handover calls the withdrawal off, and the new key reads earlier lines.

**Cost.** None.

**Test.** `a_second_approver_signs_only_what_its_own_file_says`, in `apps/cli/tests/e2e/clerks/keys.rs`.
