# up-cancels-a-change: `veilpay up` released its code over a change of members that was under way
**State:** fixed

**Found by.** An independent test of the operators' tools, by reading.

**How it showed.** `up` approved the release as every key node, which cancels any other change. `veilpay committee` asks for `--yes` before it does that.

**Cause.** It only asked whether its release was the latest change. So it also waited in vain for one that a restore had voided.

**Fix.** It asks what is under way. If that is another change, it warns, and the next `up` releases the code.

**Test.** `a_release_outlasts_kills_and_reorganizations_and_cancels_no_other_change`.
