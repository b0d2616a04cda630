# Key nodes: nothing left to do after finality

2027-01-04. **Its polls and queues are superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md).**

**The problem.** A payslip's floor is eight blocks, and whatever a key node does after the last of them adds to it. A block can hold 2,000 requests, at 356 us each
([cipher.md](cipher.md)). With six bad operators every honest vote is needed, and with four bad key nodes every honest share.

## Decisions

Only the chosen designs were built. Where an alternative has a figure, it is arithmetic on measured costs.

**Prepare early, release late.** Sealing at finality would add 0.7 s of CPU to every full block. So the answer is made as soon as its ciphertexts are accepted, and one function,
`KeyNode::ask`, holds it back until its block is final. The price is wasted work on abandoned forks, and answers in memory that must never leave. A property test plays random
forks, restarts and bad operators, and asks for every request under every block number after each step.
Three bugs were planted to see the tests fail, and each was caught: a quorum of 13, finality judged by the asker's block number, and unchecked bytes.

**Keep no state; reload on demand.** A node starts at the ledger's finalized block, and rebuilds its share at every start. A request that it does not hold is read from the
block that the asker names. That one path serves eviction, restarts and lost disks alike, so there is no store to corrupt or rewind, and start-up does not grow with history.
A node that was paused likewise skips requests that are already final: replaying a minute of full load would cost 43 s of CPU, mostly for answers that others have given.

**Probe a backlog; do not poll it.** Pulling every missing vote from every operator would make 13 key nodes ask 20 operators about every unfinished handle, just when operators are
overloaded. Until more operators agree than can be lying, only two are asked in each round, which is a tenth of the questions. One pulled vote shows that the feeds missed the
handle, and then all are asked at once.

**No call is waited for.** Time-outs are 12 s, so that an operator whose replies come 5 s late still counts. But after 2 s the next call to it may go, and bytes are sought
elsewhere after 250 ms. Six operators that vote rightly and then hold back or corrupt the bytes cost under 2 s once, on the virtual clock, and are then passed over.

**An operator's latest vote counts, not its first.** Either is safe, since a wrong digest can never reach a quorum. But with first votes, a liar that has been repaired could
never help a waiting handle to its quorum.

## The first run under load

A 30 s cut of `flood.toml`: 2,200 requests a second, six bad operators, one lying key node and three killed. All 45,058 plaintexts were right, none went unanswered and no
share leaked. Key nodes named the three lying operators and no others. Together they kept 4.0 cores busy. Key generation took 14 s with 1 s blocks, which is twice finality.
The machine's load average was above 80 from other work, so the run says nothing about waits (payslip p99 was 15.2 s).

## What the first version got wrong

Both were found by reading it as an attacker would, not by a failure.

- **A limit on a reply's bytes is no limit on memory.** An absent proof is one byte on the wire and some seventy decoded, so one 32 MB reply could have made a node allocate 2 GB.
  Lists in replies and claims now have a limit on their entries.
- **Proofs let an operator spend the ledger's time.** Each made-up block number cost a read, up to 2,560 a second for each liar and key node. Now a reply causes at most 64,
  and an operator whose proofs fail is asked again only after 2 s.

The second round, which authenticates callers and adds direct reads, is in [direct-reads.md](direct-reads.md).
