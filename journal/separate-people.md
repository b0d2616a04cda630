# Separate people, stalling gateways and pesterers

2027-01-04. **Its time-outs are superseded by [hedged-reads](hedged-reads.md).**

All of the benchmark's workers used to read through one client. The first to meet a bad gateway or key node warned
everyone else, and a gateway that answered one worker earned more time with all the others. Real workers have no such luck.
The figures here are single runs of 200 payments, with a pad that only waits, on a machine that was overloaded by other work.

**A client lasts for one visit.** We considered one client for each account, kept for the whole run. A flood of reads signed by
a worker would then have taught that worker which gateway to avoid before payday, and a page that is opened afresh knows nothing.
So only a payslip and its statement share a client, and so do the reads of a hot account's owner. With one gateway of three
stalling, the median payslip took 7.9 s and the p99 took 21 s.

**A stalling gateway never says `queued`.** The client leaves a gateway after 2.5 s at that stage, and after 10 s at any other.
Replies come every 4.2 s, so a request loses 12.6 s. The front takes its time-outs from the client's own constants, so that
a change to the client cannot quietly turn the fault into a dead gateway, which is easier to survive.

**Pesterers go around the fronts, and do not read their replies.** A reply to 4,000 old requests has megabytes, and a front
decodes and hashes all of it. Through the fronts, the fault would have slowed the recording that honest calls share, and the
report would have blamed the nodes. With five pesterers, and a flood of 200 requests a second, the fronts and pesterers together used
0.3 cores, the operators 1.9 and the key nodes 1.9.

**Gas is read from transactions, after the run.** Events would have been cheaper, but a request that a second gateway submits again
costs gas and emits nothing. With a statement for half of the payments, a payment cost 1.13 million gas, of which 91,000 were for requests.
