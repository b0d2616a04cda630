# recovery-before-the-release-is-not-renewed: a recovery under the old code went unseen after a renewal

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** The lost key read later notes.

**Cause.** That code keeps no count, and keys are compared only for a secret that was never renewed.

**Fix.** Nothing is renewed under the old code, so every secret is compared once the new code runs.

**Cost.** Until then a former key reads on, as in 0.2.0.

**Test.** `the_first_note_after_the_release…` in `firms/former_keys.rs`.
