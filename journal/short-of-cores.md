# When a machine is short of cores

2027-01-04. **Its rules for reads are superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md).**

**The problem.** Direct reads took a block off every payslip's wait, and yet on one 32-core machine the payslip p99 of `flood` rose from 8.6 to 9.4 s, and that of
`outage` from 50 to 102 s. In `rush`, slots were held 15% longer than was owed. The machine was saturated: it runs every node, and also plays every reader,
who must verify nine shares for each of 2,000 answers a second. [The figures](early-figures/round-2.md) are single runs.

**What we changed.** Queues put payslips first, but the kernel knew nothing of that.

| Change | Why |
|---|---|
| Key nodes seal payslips on threads of their own, and other reads on threads that give way. | A payslip at the head of a queue still waited for a core. |
| The benchmark verifies the flood apart from payslips. | People have their own devices. One queue for all of them exists only in the benchmark. This makes the measurement fairer, and the product no faster. |
| A slot whose pad only waits is no longer niced. | It stands for a core elsewhere, and waking late lengthened its pad. |
| A reader in a backlog remembers the signatures it has checked, and does not try a suspect's share again. | Each retry cost CPU when there was least of it. This came after the runs below, and has not been measured. |

**What the first three gave.** On a quiet machine the payslip p99 of `flood` fell to 7.29 s, and that of old values from 6.0 to 2.1 s. Some of that is the fairer measurement; we did not
separate the two. Slots in `rush` are now held 2% too long, not 15%. But its payslip p99 went from 10.7 to 11.3 s and its statements' from 60 to 85 s, so the late slots were not what held it back.
Key nodes keep 11 cores busy there, and payslips wait up to 4.4 s after finality at p99.

**Wrong guess.** We expected them to repair `outage` on one machine too. It still had a p99 of 84 s, with other work on that machine too, and a `flood` during the work had one of 85 s.
The wiped operator took 40 s to return. Some payslips that were due between 60 and 95 s waited until the end of the run, and we have not found why.

**The test that told cause from effect.** The same commit, `8b13dbf`, on 13 machines with 104 cores: `flood` had a payslip p99 of 7.04 s and opened old values in 0.29 s. In `outage` the
p99 was 28.9 s and the wiped operator was back in 4 s. So most of the loss on one machine is a lack of cores. That run had no fronts before honest nodes, which also saves CPU.

**What is left.** Recovery took 31 s even there, against a limit of 20. A network must also degrade well when it is short of cores, and this one does not yet.
The next thing to try is one proof for a whole request, since proving and verifying each limb is most of the cost of a read.
