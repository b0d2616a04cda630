# payslip-replay: a bad gateway put old payslips ahead of new ones
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** 200 payslips that had been served long ago were brought again, and all stood ahead of their firm's new payslip. Enough of them got new payslips refused.

**Cause.** A request stays among a mark's first reads for ever, and a flow was served in the order of arrival.

**Fix.** A payslip stands in its flow as much later as its mark was old when it came, by the blocks' timestamps. The same order decides who gives way when the gateway is full. Nobody starves, since each place is a fixed time.
Serving a request as covered a minute after this gateway first served it was not enough: a bad gateway can bring requests that this one has never served, and can hang up before they are.

**Cost.** While its own firm has a backlog of payslips, a worker who comes late waits behind those who come promptly. Eight bytes for each mark.
Other firms' old payslips still get those firms' turns.

**Test.** `replays::payslips_that_were_served_long_ago_do_not_stand_ahead_of_a_new_one` is the first case. `replays::old_payslips_that_this_gateway_never_saw_give_way_to_a_new_one_when_it_is_full` is new.

**Attack.** An independent review only read the fix. It looked for a way to make an old mark new, to starve a late worker, and to use a leap of the ledger's clock, and found none. Requests that are already in a key node's own queue keep their order of arrival, but that queue is short. No test was replaced.

**Commits.** 26bfb44.
