# national-reads-collapse: at ten times payday's rate, reads fell to tens a second

**State:** open

**Found by.** [The project's own sixth national payday](../rehearsing-payday.md#the-question-for-a-sixth), on 9e6c53dc. Only its progress log was kept.

**How it showed.** One load machine's waiting reads rose from 136 s, soon after two key nodes were killed in the peak. They opened at tens a second, and 65,000 still waited at 526 s, long after those nodes were back. Checkpoints stood still until 386 s.

**Cause.** Not known. Its shape was played in the gateway's fleet model, at its full rates and in a third of its time, with the pool of 9e6c53dc and with today's. These are reads served a second, one run each. A sound key node answers 24,000.

| Slow key nodes | Pool | Peak, two dead | Two dead, 10 s later | The flood's second half | Waiting at the end |
|---|---|---|---|---|---|
| None | Both | 8,247 | 8,717 | 21,548 | 0 |
| Five at 7,000 | 9e6c53dc | 6,633 | 8,182 | **8,201** | **211,858** |
| | Today | 7,875 | 8,970 | 21,549 | 0 |
| Three at 1,000 | 9e6c53dc | 926 | 921 | 22,608 | 0 |
| | Today | 986 | 1,232 | 21,561 | 0 |
| Five at 1,000 | 9e6c53dc | 1,190 | 1,085 | 922 in its first half; not played on | |
| | Today | 1,534 | 1,437 | 3,771 | 568,338 |

- **In the model, the kills and the flood alone cause nothing,** and with three slow nodes the backlog clears as soon as the two are back. So neither explains a collapse that outlasted their return.
- **With five slow nodes, 9e6c53dc served at the pace of one of them,** and asked 40 times for each read. That is [slow-key-nodes](slow-key-nodes.md), and today's pool keeps up there. To give the run's rate, five nodes would each have had to answer under 1,000 a second.
- **Nothing in the read path stops checkpoints.** One slow honest operator would explain both, since with six bad ones every new value and every checkpoint needs it. The model's operators are prompt, and its gateways have endless processor time, so it says nothing of either.

**Fix.** None beyond that of slow-key-nodes. The model also shows a weakness that is left: when a peak of new values suddenly needs one of three very slow nodes, they serve little more than one of them could. By reading, finality hides what each has been given, and payslips are not held back, since their wants are the operators' demand.

**Test.** `five_slow_key_nodes_keep_up_with_the_flood_that_follows_the_peak` holds what is cured. `three_very_slow_key_nodes_share_the_peak_when_two_others_die` is expected to fail. It shows that weakness, and not the run's collapse.
