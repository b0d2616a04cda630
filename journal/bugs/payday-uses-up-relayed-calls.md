# payday-uses-up-relayed-calls: a third of a firm's 500 workers could not spend their pay without gas

**State:** fixed

**Found by.** An independent test, by reading. It was repeated on the relayer's budget, and not with 500 real workers.

**How it showed.** A spend takes up to three relayed calls. With the default settings the 334th worker of a firm was refused, while nine tenths of the day's calls were unused.

**Cause.** A sponsor had a tenth of the day's calls, whatever the others needed.

**Fix.** Sponsors who have used up their tenth share four further tenths. So one can have 5,000 of the default 10,000, and always leaves the others half.

**Cost.** It takes six sponsors to use up everyone's calls, where it took ten. The total is the same. A firm of over 1,666 workers who all spend on one day still needs a higher `relayed_calls_per_day`.

**Test.** `by_default_all_workers_of_a_firm_of_500_can_spend_their_pay_on_payday`.
