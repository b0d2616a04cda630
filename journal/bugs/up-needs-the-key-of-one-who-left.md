# up-needs-the-key-of-one-who-left: `up` refused a network whose leaver had destroyed its key, as the manual says
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** After `committee remove` and deleting that node's `identity.key`, `up` asked for the file back. By reading, it silently made a new key for a newcomer, and overlooked every newcomer after one whose folder was gone.

**Cause.** It wrote the network file anew from the founders' keys, and checked them before it could ask the ledger who sits.

**Fix.** The founders come from the network file. A member without a key is left out, and gets no new one. If it sits, `up` names it, and refuses only if a quorum needs it. That also covers a leaver whom a restore has seated again.

**Cost.** If a restore seats more leavers without keys than a quorum can spare, `up` still refuses. Nodes that are started by hand bring the change back.

**Test.** `local::up_needs_no_key_of_those_who_left_and_goes_on_without_a_member_that_does_not_get_ready`, and `a_key_that_is_missing_or_wrong_stops_up_before_it_changes_anything`, which now begins with one key of each committee gone. The script that showed it passes.

**What failed.** An independent test found that a sitting newcomer without a key was not counted, and that `up` upgraded a network of 0.1.0 before it refused. A newcomer is now known by the URL in its `node.toml` and on the ledger, and the keys are counted before an upgrade. One whose whole folder is gone is named only by `status`.
It also found that `--pad-scale` panicked for an operator without a key. It now goes over those that have one.
