# spare-loses-the-years-before-a-gap: a spare key lacked the years before a long absence

**State:** fixed

**Found by.** An independent test of the fix of [move-and-a-new-key](move-and-a-new-key.md).

**How it showed.** A worker who was paid in 2027 and again in 2030 left only 2030 to its spare.

**Cause.** The search for years ended at the second without pay.

**Fix.** The old contract does not store its first year, so the search passes over 50 years without pay for a worker, and five for a whole firm.

**Test.** `a_debtor_who_left_during_a_move_still_owes_and_a_spare_gets_the_years_before_a_gap` in `e2e/clerks/moved.rs`.
