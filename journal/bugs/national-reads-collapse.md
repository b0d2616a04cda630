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

**That table is too gloomy.** The model's slow key node returned credit at once, and yet went on sealing wants that had been cancelled a minute before. A real one drops them. With that mended, three nodes at 1,000 serve 2,217 a second in the peak. The other rows were not played again.

**On real processes, a collapse of the same shape showed once.** [This scenario](../../results/rehearsals/national-scaled.toml) is `national` at a hundredth of its rates, with its faults. It ran on `eb69e842`, with three gateways, and with everything on four cores. [Its report](../../results/rehearsals/national-scaled.json) has the samples.

| Seconds | Plaintexts a second | Operators | Checkpoints |
|---|---|---|---|
| 130 to 180, two key nodes dead | 108 | Up to 24,000 operations behind | Stood still |
| 200 to 250, both back, and the flood | 15 | Up to 31,000 | Stood still |
| 280 to 400 | 191 | Done by 300 s | Stood still |
| 400 to 460 | The rest | | Caught up within 20 s |

It recovered by itself, and the check found no violation. Reads came back as the operators' backlog ended, while thousands waited at the key nodes. That fits a flood for values which operators had yet to compute.
It proves nothing: all four cores were full from 100 s on, and work waited up to 26 s in the benchmark's own proxies. Why checkpoints stood for 100 s after all 14 honest operators were done is not known. A call for endorsements is given up after 8 s, which those proxies may have exceeded.

**Fix.** None beyond that of slow-key-nodes. One weakness is left in the model: payslips that all three slow nodes were given before they were needed are sealed by all three. Left to try: cancel such a want at all but one, and play the scenario with the benchmark on cores of its own.

**Test.** `five_slow_key_nodes_keep_up_with_the_flood_that_follows_the_peak` holds what is cured. `three_very_slow_key_nodes_share_the_peak_when_two_others_die` lost its mark through the change to the model alone.
`they_also_share_the_payslips_that_all_of_them_were_given_before` is expected to fail. It shows that weakness, and not the run's collapse.

**Since [only gateways wait](../only-gateways-wait.md),** nothing is sealed before it is needed. That test still fails, with about 1,080 reads a second of the 1,200 that it asks for. By reading, a window is too large until its node's first slow reply.

**It is only a beginning.** Played on for 18 s more, the three served 1,453 to 1,525 a second, of a possible 1,500, with nine asks for each read. So the loss is in the first ten seconds, in which they served 1,101.
By reading, one slow node's late reads all go to another that has nothing open yet. Giving a replacement only as much as it has lately answered should cure that. It was not built, since a far, idle node would then take several round trips to stand in for a silent one, in a block of payslips.
