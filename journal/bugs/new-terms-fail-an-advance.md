# new-terms-fail-an-advance: an advance was refused when terms changed beside it

**State:** fixed

**Found by.** An independent test under faults, as a lead.

**How it showed.** It exited 4, and drew when it was run again.

**Cause.** New terms void a request, and the client asked anew only after a pay.

**Fix.** It does after new terms too.

**Cost.** None.

**Test.** `an_advance_is_drawn_although_a_pay_overtakes_it_and_not_again_after_a_recovery`.
