# deploy-never-ends: `veilpay deploy` waited for ever, and `fund` and `quota` gave the wrong exit codes
**State:** fixed

**Found by.** Not recorded.

**How it showed.** Reading docs/chain.md against the code showed that its rules for time-outs and exit codes did not hold for the commands outside payroll.

- With the ledger stopped during `veilpay deploy`, the command was still waiting after 150 s, and had no `--timeout`. That broke promise C6.
- `quota set` and `quota sponsor` exited 6 if they could not read the ledger after their change was final, as in [down-after-done](down-after-done.md).
- `fund` exited 1 when the funder ran out of money half way. By reading, it also did when a read failed between two transfers, with the first still on its way. That broke C4.

**Cause.** These commands do not go through the payroll client, which is where the waits are bounded and the errors get their codes.

**Fix.** `deploy` and `fund` share one rule. A refusal is exit 4, gas above the cap is 5, and anything else, such as a failed read or the time-out, is 8. `fund` first waits for the transfers that it has sent.
The two `quota` commands exit 8 after their change, and say that it has taken effect.

**Cost.** `deploy` gives up after an hour unless `--timeout` says otherwise, and a new try pays for its gas again. `deploy` and `fund` also exit 8 if a read fails before their first transaction, which is more careful than it need be.

**Test.** In `e2e/parties.rs`: `a_deployment_that_never_becomes_final_ends_by_its_time_out`, `funding_that_stops_half_way…` and `a_quota_command_that_cannot_read_the_ledger_after_its_change…`.
With the fix taken out and the new option left in, the first was still waiting after 90 s, the second got exit 1, and the third exit 6.
The first case, run again with `--timeout 20`: exit 8.

**Attack.** An independent review ran the three tests, and read every way out of `deploy`, `fund` and `quota`. The time-out and the codes held. It found a false "Deployed", which is [deployed-nothing](deployed-nothing.md), and the same endless wait in `veilpay up` and `demo`, which fund and deploy too.
They now give the ledger the five minutes that they give a node to become ready, so they cannot start on a chain that finalizes more slowly. `a_local_network_gives_up_on_a_ledger_that_takes_no_transaction` fails without that.
A second review ran that test and the one of `--timeout` at a load of over 100, and both passed. The latter only had its set-up moved, and is as strict. By reading, the five minutes refuse no machine that could start before:
they cover one wait for finality, and the key, which must be final too, already had to be made within as long.
A third review read that repair, and did not break it. Funding and deployment are both under the one time-out, and the network file is written only after they have ended. That review ran nothing.
By reading, a refused `deploy` exits 4 while earlier creations may be on their way. They cost gas, and belong to no network.

**Commits.** 97bd94d, 72b74c7.
