# A starved leader hands over

10 January 2027.

**The problem.** In a run of `national`, the ledger's leader was short of processor time, and blocks came late. It kept the lead: it answered every heartbeat, and no single block was the 2 s late that counts as a stall.

| Option | Verdict |
|---|---|
| Hand over whenever blocks are often late | Slow disks or links all round would cause elections that mend nothing. |
| Measure how late timers fire | Linux favours a thread that wakes, so timers can be prompt while the producer waits. |
| **Hand over if blocks are late, and the kernel says that the leader's threads wait for cores twice as long as a follower's** | Chosen |

Those two were weighed only by reading. The figure is `schedstat`'s waiting time over all threads, in windows of 10 s. Blocks must have been late by 2 s in all, and the leader must have waited for a third of its time.

If the leader's own work is the cause, each successor is starved in turn. So a replica that has handed over reports its figure as leader for ten minutes, and the last one keeps the lead.

**Not shown on real processes.** Only the rule has tests. Two tries pinned an idle leader at the lowest priority beside two and six busy loops. It missed its heartbeats, and an ordinary election replaced it within 7 and 9 s. The case of `national`, a leader that is busy and still prompt with heartbeats, was not reproduced.
