# up-overlooks-a-newcomers-key: `up` exited 0 without a quorum

**State:** fixed

**Found by.** An independent test of the fix of [up-needs-the-key-of-one-who-left](up-needs-the-key-of-one-who-left.md).

**How it showed.** A sitting newcomer without its key was neither named nor counted.

**Cause.** A newcomer was known only by its key.

**Fix.** It is known by the URL in its `node.toml` and on the ledger.

**Cost.** One whose whole folder is gone, or whose key is wrong, is named only by `status`.

**Test.** `up_needs_no_key_of_those_who_left_and_goes_on_without_a_member_that_does_not_get_ready`.
