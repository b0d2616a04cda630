# status-counts-liars: `status` says that all is well while no payslip can open

**State:** fixed

**Found by.** An independent test across regions, of `45467612`.

**How it showed.** Six of 20 operators lied, and an honest one died. `status` exited 0 with "19 of 20 ready, 14 needed", against D4. The Network page and `OperatorQuorumLost` counted the same way. So they did for operators that withhold, and for one that had moved to where key nodes could not reach it.

**Cause.** Each operator was taken at its own word.

**Fix.** Key nodes [call the roll](../calling-the-roll.md), and all three go by what they report.

**Tests.** `status_counts_only_operators_whose_votes_arrive_and_agree` on real processes, the key node's `roll.rs`, `four_key_nodes_can_neither_accuse_an_operator_nor_shield_one`, and a case each for the page and the alert.
