# new-wallet-is-paid-again: a worker who was hired again at a new address was paid twice for the same days

**State:** fixed

**Found by.** A model that ran 21 firms as a payroll bureau would.

**Cause.** The contract counts days for each address.

**Fix.** A Check, if a leaver with a like name has had this pay, or a colleague with the same name and this is the first pay of the new address. Without names, the first pay of anybody hired after such a leaver is asked about. With [staff numbers](../staff-numbers-and-rosters.md) nothing is guessed: a number that has had the pay at another address is refused, and two different numbers are not asked about.

**Test.** `a_worker_who_may_have_had_the_pay_at_another_address_needs_a_yes`, and `a_worker_at_a_new_address_is_not_paid_again_and_keeps_its_raise`.
