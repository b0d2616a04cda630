# refused-advance-is-drawn: an advance that ran out of gas was called refused, and was then drawn

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** It exited 4 between its request and its settlement, which another account then sent.

**Cause.** The lack of gas was reported as a refusal, whatever had been sent.

**Fix.** Unless the contract itself refuses the settlement, the outcome is unknown.

**Test.** `an_advance_outlasts_a_change_of_members_and_is_not_called_refused_for_lack_of_gas`, in `apps/cli/tests/e2e/clerks/mishaps.rs`. A test whose proxy only claimed that there was no ether made the sender wait out its time-out instead, and so showed nothing.
