# move-and-a-new-key: a new key lost a moved firm's earlier years and references

**State:** fixed

**Found by.** The author of the first fixes to the move, who listed it.

**How it showed.** After a recovery, a worker's year lacked the earlier pay, and a repeated advance was drawn again. After a handover, a repeated deposit counted again, and a contract wallet's page had no earlier years.

**Cause.** The old contract answers only the keys that it knew.

**Fix.** Naming a spare, and a handover, [seal both for the next key](../a-moved-firm.md). That key is refused a used reference, since only the former one could tell its amount.

**Cost.** In a moved firm, naming a spare takes up to two more transactions and needs the key nodes, once. So does a handover, with a transaction for about every 30 workers and year.

Nothing can be carried from a key that was replaced under 0.2.0, or is lost before it names its spare again. The sums then say what they lack. Single payslips are not carried.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver` in `e2e/clerks/moved.rs`, and the last two tests of `web/test/moved-firm.test.ts`.
