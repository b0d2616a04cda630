# gate-goes-by-arrival: reads collapsed when a gateway or its ledger was the bottleneck

**State:** fixed

**Found by.** Reading, after the fix of [backlog-past-the-timeout-serves-nobody](backlog-past-the-timeout-serves-nobody.md). It was then repeated in the gate's tests and in the fleet's model.

**How it showed.** With readers who give up after 10 s and ask again, a flood of 2.5 times the gate's or the ledger's capacity left almost nobody served.

**Cause.** Both queues served the oldest first, so whoever got through was about to leave. The ledger also screened each late read three times, once for each of its gateways.

**Fix.** All three of a gateway's queues now share [one rule](../readers-who-leave.md), in `departures.rs`. A gateway gives the ledger only what that has screened in about 4 s, and 1,500 requests more. While readers are leaving, that is 2 s and 50. One hedged call is screened for 15 first calls.

Two other bounds were tried. With one that began only when readers left, the gap below was 30 s. One of a second beyond the ledger's unloaded delay made it 4 s, but a screening takes one to four round trips by what it holds, so a far ledger would pass for a busy one.

**Cost.** What is at the ledger when the first readers leave is lost, once for each backlog. In the model, whose ledger screens 750 requests a second for three gateways and finishes all that it was given, nobody is served for 10 s, and before that hedged calls take two thirds of its time. Afterwards it serves about 98% of its capacity. With a ledger of a fifth of that pace the gap was over 35 s.
A reader whose first gateway is silent has a sixteenth of an overloaded ledger's turns. Neither was played on real processes.

**Test.** The gate's `readers_who_give_up_and_ask_again_are_served_at_the_gates_capacity_during_a_flood_and_after_it`, and the fleet's `so_are_old_values_when_it_is_the_ledger_that_lacks_time`. Both fail with the rule switched off.
