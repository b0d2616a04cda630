# slow-finality-locks-money: on a slow chain, deposits went in and nothing came out

**State:** fixed

**Found by.** An independent comparison with real chains.

**How it showed.** At 40 minutes to finality `pay` said that its proof of funds had expired. At 80, no withdrawal ended either.

**Cause.** Requests expired after an hour, which they spent waiting for finality.

**Fix.** [Whoever made a request can finish it at any time](../slow-finality.md), and `deploy` refuses a lag of over 12 hours.

**Test.** `pay_holds_advances_and_withdrawals_all_finish`, the three `…HoweverSlowFinalityIs` in Solidity, and `a_chain_whose_finality_takes_over_twelve_hours_is_refused_and_one_pause_does_not_count`.
