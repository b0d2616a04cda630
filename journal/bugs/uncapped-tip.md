# uncapped-tip: one transfer by a stranger made a sender pay 500,000 times the usual fee

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** On anvil a stranger sent one transfer with a huge tip, and the node then suggested that tip. The next process paid 21.4 ether for a call that had cost 0.00004.

**Cause.** The sender took the endpoint's suggestion as it was, and nothing bounded its fees but its balance.

**Fix.** A sender offers at most 200 gwei for a unit of gas, whatever raises it makes, and follows a suggested tip only up to a twentieth of that. `--max-fee-gwei` or `VEILPAY_MAX_FEE_GWEI` sets the cap for any command or node.
A high tip alone never stops a transaction from being sent. While the base fee is above the cap, a new transaction fails with `TooDear` before it leaves the process, which a payroll command reports with exit code 5.
One that was already sent waits, and the log says how to raise the cap.

**Cost.** On a ledger whose base fee is above 200 gwei, nothing lands until the cap is raised. The same went for one that wants a tip above 10, which [was a bug](tip-held-low.md). Below the cap a stranger can still raise the tip to 10 gwei. The pages leave fees to the wallet.

**Test.** The first case, `one_transfer_of_a_stranger_does_not_set_what_a_sender_pays`, failed before and passes. New are `above_its_cap_a_sender_sends_nothing_new_and_what_it_has_sent_waits` and `no_market_and_no_number_of_raises_takes_fees_above_the_cap`.
Two tests now raise the cap, and assert what they did: `fees_follow_a_base_fee_that_rises_and_an_earlier_process_that_paid_too_little_holds_up_nothing`, whose base fee is 10,000 gwei, and `raised_fees_replace_the_old_ones_and_are_not_raised_again`.

**Attack.** An independent review saw both new tests fail with the cap taken out, and read every place that signs: first sends, raises, fillers and cancellations all stay under the cap. The two changed tests assert what they did.
It tried the flag itself, and found that `fund` exited 1 at the cap. A command other than `up` that ends with `TooDear` now exits 5, which `a_network_keeps_its_data_across_down_and_up` holds for `fund`.
It also corrected a claim: the nodes that `veilpay up` starts take the cap only from the environment.
A second independent review ran `fund` at the cap, which exits 5, and `veilpay up` on another ledger. That exits 1, as it does whenever its network does not start, and gives the same advice. Other commands were not tried.

**Commits.** f2a4dad, e0b13e5.
