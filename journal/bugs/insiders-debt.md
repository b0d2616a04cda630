# insiders-debt: one tenant's reads kept out other tenants' during a backlog

**State:** fixed

**Found by.** [An earlier review of the read path](../attacking-the-read-path.md), by reading.

**How it showed.** [An earlier review](../attacking-the-read-path.md) saw it in the code. An insider brings reads that a gateway takes for payslips, and a key node does not, while covered reads have a backlog.
What followed depended on which of the gateway's streams was older. If it was the covered one, all 20 reads of another firm that the two nodes classed differently were shed.
If it was the payslips' stream, the covered stream got no credit at all in 20 s, so no firm's statement reached the key node. Both break the promise that tenants take turns (R19).

**Cause.** Such a read leaves its stream with a debt to the covered budget. The older stream was [always paid first](oldest-stream-takes-all.md), and one limit on the debt was shared by all tenants.

**Fix.** The budget pays its debts in the order in which they were made. The flows that owe have equal parts of the limit, and one that owes nothing is never shed for it.
Tenants without a quota still share one limit, since anyone can make more of them, and so do strangers.

**Cost.** With many flows in debt, a stream can owe several times the limit: about ten times with 9,000 flows, and one request for each (worked out). An insider can still take about half of a gateway's covered budget at a key node while the backlog lasts.

**Test.** `an_insiders_debt_gets_no_other_firms_read_shed` and `an_insiders_debt_does_not_take_all_credit_from_the_stream_of_that_class`, in `nodes/keynode/tests/machine/credit.rs`. They are the first cases, and each fails without the fix. Neither has a real gateway.

**Attack.** An independent review broke it with wide reads through the ledger, which take no more credit than narrow ones, and cost far more. In a minute of backlog the covered stream had 2,670 reads taken beside them, and 6,622 beside narrow ones.
A budget now keeps what other classes' streams owe apart, and pays that and its own streams' debts equally, by cost. So an insider gets half at most, however wide its reads are and however many tenants it has.
`an_insiders_wide_reads_get_no_more_of_the_covered_budget_than_its_narrow_ones` fails without that. Counting the limit in cost was tried first, but it shed reads that an older test wants served.

A second independent review attacked that repair, and it held. Other firms' misclassed reads now share one queue with the insider's, so it ran `an_insiders_debt_gets_no_other_firms_read_shed` beside reads of 32 handles too. None was shed, and the test keeps that case.
By reading, neither kind of debt can get ahead by more than one request while both wait, and a stream that closes has both kinds settled. No real gateway was tried.

**Commits.** 755d7cc, 1f83db6.
