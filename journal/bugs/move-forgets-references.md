# move-forgets-references: a deposit that was repeated after a move counted again
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** `fund 50000 --reference first-quarter`, before and after a move, gave $100,000. That breaks Y7. An advance had the same fault.

**Cause.** References stayed in the old contract, and nobody asked it.

**Fix.** A deposit in the books, from either front, and an advance on the command line first derive the old firm's key and ask whether it was used. They cannot be copied, since the ledger has only keyed hashes. The page numbers its advances itself, so none of them repeats an old one.

**Cost.** In a moved firm that keeps books, the page asks for one more signature for a deposit. After a handover or a recovery the new key cannot derive the old keys, so it cannot see those references.

**Test.** `a_move_carries_ended_limits_a_deficit_and_references_and_no_day_is_paid_twice`, in `e2e/clerks/moved.rs`.
