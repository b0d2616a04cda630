# lone-payment-is-its-own-median: an off-cycle $150,000 to one hourly worker raised no Check

**State:** fixed

**Found by.** A model that tried the pages as a new user would.

**Cause.** Without a salary, pay was held only against the median of its own file.

**Fix.** It is also held against $50,000 for each month of the period, or $10,000 in a file of one or two lines. Earlier payments would be a better measure, but a first one has none, and each costs a decryption.

**Test.** `huge_pay_to_a_worker_without_a_salary_needs_a_yes_though_it_is_its_own_median`.
