# move-forgets-a-dismissal: After a move, an old staff file takes a dismissed debtor back

**State:** fixed

**Found by.** An independent test of the fixes to the payroll client.

**How it showed.** `hire` at the new address took a dismissed worker back without `--rehire`, and that worker drew again.

**Cause.** A hire did not ask the old firm about its former staff.

**Fix.** That of [move-forgets-former-staff](move-forgets-former-staff.md).

**Test.** `a_moved_firm_knows_those_who_left_before_the_move`, in `e2e/clerks/moved.rs`.
