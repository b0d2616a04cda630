# helper-drops-a-later-keys-references: past a helper, a worker could pay a reference again

**State:** fixed

**Found by.** An independent test of the fix of [recovery-leaves-tokens](recovery-leaves-tokens.md), which had caused it.

**How it showed.** The landlord got $2,400 for one reference of $1,200.

**Cause.** The client sent no handover for a former key that held nothing, so its references stayed behind.

**Fix.** It sends one for each former key that the token does not yet list for the present one.

**Test.** The end of `spends_take_turns…` in `e2e/clerks/gasless.rs`.
