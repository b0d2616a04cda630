# timeout-is-not-kept: a frozen ledger or registrar held a command past its time-out

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** With `--timeout 3`, a frozen registrar held `payroll create` and `quota request` for a minute, and a frozen ledger any read for 15 s.

**Cause.** Both had time-outs of their own, and nothing passed the option to them.

**Fix.** `Client::connect_within` bounds both. Three loops that paid gas in each turn, and had no end, now stop after 16 turns.

One deadline for a whole command was the first plan. But the option was released as the bound of each wait, with 120 s by default, and a large pay run or a review at a prompt takes longer than that.

**Cost.** A call to the ledger still gets 3 s, whatever the option says.

**Test.** `a_poor_endpoint_gives_the_present_figures_or_none_and_holds_no_command_past_its_time_out`, in `apps/cli/tests/e2e/clerks/mishaps.rs`.
