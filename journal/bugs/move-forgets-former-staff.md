# move-forgets-former-staff: a moved firm took those who had left for strangers
**State:** fixed

**Found by.** The author of the fix of [moved-firm-denies-earlier-pay](moved-firm-denies-earlier-pay.md), by reading.

**How it showed.** An old staff file would hire a dismissed worker at the new address without `--rehire`. That worker was told there that it was never hired, and `payslip --year` worked at neither address.

**Cause.** A move copies only the present staff, and nothing asked the old firm about the others.

**Fix.** A hire asks it. `payslip` goes on to the old firm, where `--year` and the employer's `statements` now work too. `debt` and `close-debt` name the old address.

**Test.** `a_moved_firm_knows_those_who_left_before_the_move`, in `e2e/clerks/moved.rs`.
