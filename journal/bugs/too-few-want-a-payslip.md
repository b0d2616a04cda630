# too-few-want-a-payslip: after an operator's restart, a payslip could wait for the whole rush
**State:** fixed

**Found by.** The benchmark's `outage` (seed 43741). The independent reviews of b897c52 [listed its wait as unexplained](../admitted-and-suspected.md).

**How it showed.** One run of `outage`, on seed 43741, had a payslip of 70.5 s that nobody could explain. The seed was played again at 9cc0b87, with its history kept.
Six payslips waited 48 to 53 s after their block was final, and the other 8,994 at most 29 s. The six were answered only when the backlog had drained. No answer was wrong.

**Cause.** Six operators were bad, and a seventh was wiped while it pushed its votes. Its vote on those payslips reached nine key nodes, one of which lied, so the reader had eight right shares.
The other four key nodes asked the operator again when it returned. But a handle goes first only if five want it, since four may be bad. So it computed them last, as work that nobody had asked for.
Bad operators can bring about the same while an honest one is away, by voting to some key nodes only.

**Fix.** A key node keeps a payslip wanted at every operator for as long as its reader waits, even if it has its own quorum or has answered. It learns that the reader has gone from the gateway, which now cancels a payslip at all the key nodes that it asked.
The rule of five stands, and waiting still causes no traffic.

Three designs were dropped on paper. Asking the key nodes again every few seconds would break promise R20, and putting the request on the ledger would break R22. Letting fewer than five make a slow demand would let bad key nodes put work first at every operator.

**Cost.** A gateway sends up to 13 cancellations for a payslip, where it sent up to four. A key node remembers up to 4,096 answered payslips for each gateway. A bad gateway has one more way to [have served payslips computed first](replays-at-an-operator.md) at an operator that lacks them.
All 20 operators now vote on a payslip, where the slowest were often cancelled first, and they vote again if it is read again. That was not measured.
A read of several marked values is helped only until it is answered. Other reads are not helped, and can still drop to the rank of work that nobody has asked for. For a statement that is the next rank below its own.

**Test.** `an_operator_that_returns_is_told_of_a_payslip_for_as_long_as_its_reader_waits` and `a_gateway_that_cancels_nothing_puts_only_so_many_payslips_first_at_an_operator_that_returns` at the key node, and `key_nodes_that_have_answered_a_payslip_hear_when_its_reader_has_gone_and_not_before` at the gateway.
The first case was played once more, on an overloaded machine. It had no stragglers, but all payslips were slower: the p99 was 41.0 s and the longest 42.6. Whether the wipe falls within a push is a matter of chance, so that run proves little.
At 0ab710a, on a nearly quiet machine, the longest payslip of that seed took 28.5 s, and `hostile-peers` had the same waits as before the fix.

**Attack.** An independent review saw the three tests fail without the fix, and scripted the case in the simulator, with the real scheduler, key nodes and gateway. Without the fix the reader was served when the wiped operator had computed all of a backlog of 100 s, and with it at 5%.
The first fix told only a *new* stream, and two other forms still waited for the whole backlog. In one the operator is only paused, and bad operators vote to some key nodes meanwhile: those cancel the want before the operator has seen its block. In the other the reader hangs up, and asks again after the restart: it is answered from memory by key nodes that tell nobody.
Nor was a reminder ever cancelled (only read).
So the reminder is gone. A payslip's want now stands from its admission until its reader has gone, and is cancelled then. `a_payslip_that_too_few_key_nodes_lack_does_not_wait_for_the_rush` plays all three forms on four seeds each, in two seconds.
With the repair, the simulator also passed seeds 7,400,000 to 7,400,499, which had not been used. It was not played on real processes.

A second review attacked that repair, and it stays. In the simulator a bad gateway's replays did hold up a new payslip, but they did so just as much without it, on the covered stream. That is [a bug of its own](replays-at-an-operator.md), and is open.
With standing wants switched off, all twelve scripted cases failed. With them, seeds 7,410,000 to 7,410,999 passed. The changes to the simulator keep its values and its draws.
The rest was only read. Every reason for a standing want is taken back exactly once, so no panic or leak was found. An answered payslip takes no room in the pool, and so sheds nothing. A reader who never hangs up holds only its own values.
With three gateways, standing wants fit an operator's stream: at most 259,008 of 262,144. With more they might not, but only while a sponsor fills the pool with marked values that nobody has computed, and the operator lacks them all. The stream would then be closed and opened again until there are fewer.

**Commits.** 520079c, a6f2b04.
