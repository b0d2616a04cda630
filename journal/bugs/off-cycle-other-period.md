# off-cycle-other-period: a reference was taken for other days

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** February's allowance under January's reference was called done, and paid nothing or was dated January.

**Cause.** The contract knows off-cycle pay by its reference alone, and no client compared the days.

**Fix.** The employer and the approver both refuse a reference that was used for other days.

**Cost.** An off-cycle pay reads the firm's runs.

**Test.** `a_repeat_with_other_words_is_never_taken_for_done`, in `apps/cli/tests/e2e/clerks/slips.rs`.
