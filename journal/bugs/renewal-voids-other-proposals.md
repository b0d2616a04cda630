# renewal-voids-other-proposals: sending one proposal voided another

**State:** partly fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** After a change of officers, an approved deposit voided an approved pay.

**Cause.** A renewal is a change of profiles, which raises the terms' version.

**Fix.** Under an approver, only a job that writes a name or a note renews. Of those, only a pay with notes did not raise the version anyway.

The first pay with notes after a change of keys still voids the other proposals. Each was made under the old secret, or renews it in its own way, so sparing them needs a renewal that is the same in all.

**Cost.** Until such a job, a former officer who guesses a withdrawal's reference can test guesses of its amount.

**Test.** "a job that writes no text voids no other proposal", in `apps/web/test/former-keys.test.ts`. The test after it is expected to fail.
