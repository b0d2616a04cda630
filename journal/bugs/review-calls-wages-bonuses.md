# review-calls-wages-bonuses: the JSON review called all itemised pay `bonuses`

**State:** fixed

**Found by.** A model that ran 21 firms as a payroll bureau would.

**Cause.** The review got one number for each line.

**Fix.** It gets the amounts. `bonuses` has what the lines call a bonus, and `itemised` the rest.

**Test.** `of_itemised_pay_only_the_bonus_is_called_one`.
