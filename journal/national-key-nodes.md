# What held a key node at a national payday

2027-01-08. Every figure is a single run.

## The problem

In [the second national payday](rehearsing-payday.md#the-question-for-a-second-national-payday), reads collapsed with key nodes 0.4 busy. Each held about 10,000 requests while the gateways filled, so the credit's constants were suspected.

**That guess was wrong.** The 10,000 were payslips waiting for finality, 1,500 a second for seven seconds. A want that waits for the ledger's word is not in that count. Taken second by second, the run's samples say more:

| The clock | Old value, median | Payslip, median | The busiest mirror sends, MB/s | A key node receives | A gateway sends |
|---|---|---|---|---|---|
| 84 to 93 s | 0.1 | 6.7 | 25 to 36 | 25 | 33 |
| 94 to 103 | 0.3 to 0.7 | 6.8 | 37 to 64 | 42 to 51 | 45 to 52 |
| 104 to 119 | 0.9 to 5.9 | 6.9 to 7.3 | 51 to 76 | 55 to 64 | 46 to 60 |

Old values failed alone, as blocks grew. Only they wait for the ledger's state, and they have no six seconds in which to hide a delay. No machine ever sent over 137 MB a second, so that mirror spent about half of each second sending one block.

## The first limit

A key node had one access check under way for each stream, of 4,096 limbs: 186 reads that show a payment's list. So its rate of old values was set by its ledger's delay, and 160 ms used up all of it.

To show that, `veilpay-lab spread` ran one key node, one operator and three gateways on 16 cores, with 5,000 old values a second. The key node kept only 64 grants, and a proxy held each reply to its `eth_call` for 200 ms. These reads are lighter than a payment's, so more fit in a check.

| | Served a second | p99, in seconds | The key node's cores | Open at one gateway |
|---|---|---|---|---|
| `567860a9` | 4,130 | 16.7 | 0.8 | Up to 12,400 |
| `a34d1ae6` | 5,000 | 0.39 | 1.0 | |

That is the national run's picture. But that run recorded no ledger's delay, so it cannot say how much was this, and how much the next two rows below.

## The changes

| Change | Why | By itself |
|---|---|---|
| **16 checks at once** for a gateway's covered streams (`c45805fc`) | Above. Each caller and class has its own 64 calls to the ledger, so a bad gateway still delays nobody's check there. | 2,800 old values at a ledger that takes 500 ms: from 8.2 s to under 0.8, on a virtual clock |
| **A want for an old grant names the final block** (`5699775d`) | It named the gateway's newest, so the key node first waited until it had read those 11 MB. | Not timed. It costs a grant that is forgotten before it is final one refusal. |
| **A hedged call waits while over twelve flows are slow** (the same) | It waited only for its own flow, which among 25,000 firms is empty. So past 300 ms, every read was made three times. | Not timed. A try on cores with a load of 200 showed only those. |
| **A key node that was late is drawn last** for 2 s (the same) | Three of the 13 had lost a fifth of their machines. Nine drawn in a row nearly always included one, as they would a node that has restarted with no grants. | Not timed. In a test it gets none of 40 reads, in place of nine in 13. |
| **1,048,576 grants are kept,** for 262,144 (`a34d1ae6`) | Checkpoints lag by up to 77 s, or 385,000 payments. A gateway that has forgotten a grant takes its value for recorded, and fetches it three times in vain. | Not timed. **It flatters `national`,** whose oldest value is minutes old. The run above is the case of a real history. |
| **Threads and budgets follow the cores** (the same) | A want took 86 to 110 us, so a gateway's quarter of a core was 2,300 payslips a second. | Twice the budget on eight cores, in a test |
| **Operators' allowances follow their slots** (`9cc93c47`) | If one operator gets all of a key node's fetches, they take 15.5% of a core, of 8 allowed. | Not timed |
| **A very large block lists only its payslips** (`43c5bf21`) | Below. | The lock, from 93% busy to 73% |

## The lock

`cargo run --release -p veilpay-keynode --example soak 1 national` puts the peak and the largest flood through one key node at once, which the scenario never does: 4,500 payslips, 1,500 statements and 14,000 old values a second. On crowded cores:

| | Votes a second | Their bytes, MB/s | ns to check one | To count it | Time in the machine |
|---|---|---|---|---|---|
| All granted values are listed | 900,000 | 58 | 350 | 480 | 93% |
| Only payslips, and what is wanted | 435,000 | 28 | 370 | 490 | 73% |

By reading, those lists were of little use anyway. An operator may be 16,384 votes ahead of the seventh, which at that rate is 0.3 s, and with six bad operators every honest vote is needed.

| Option | Verdict |
|---|---|
| A lock of its own for votes | Every want takes that lock too. |
| A bound on each list | Operators would each leave out other votes, and none would reach a quorum. |
| **A bound on the block** | Chosen. The price is a round trip to the operators for a value of such a block that is read late, and has no checkpoint yet. |

What remains is spread thinly: votes take 21 of the 73, wants 21, blocks 8 and fetched ciphertexts 7. So **one key node ends near one and a half times those rates, however many cores it has.**

## The other bounds

For one key node of eight cores and three gateways. The peak has 4,000 payslips and 1,500 statements a second, and the flood 14,000 old values. A payslip or an old value takes 22 limbs of credit, and a statement 106.

| Bound | Allows | Needed |
|---|---|---|
| A gateway's budget | 22,700 single values a second, and 4,700 statements | 4,600 and 500 |
| Its covered window | 2,980 old values at the ledger | A delay of under 0.65 s, if no grant is cached |
| Its window for payslips | 745 for each round trip, since credit returns when a want is judged | 1,330 a block |
| Its one thread for covered wants | 11,600 a second | 5,100 |
| Its messages | Two of 141 old values each 10 ms. It was each 20. | 46 |
| Its fetches | Eight of 480 values in 400 ms. It was four. | 2,700 |
| Its time for a key node's answers | 15% of a core, and now what first answers earn | About 3% (worked out) |
| Work that is given to the sealers | 1.6 million limbs a second in each class | 0.36 million |
| Waiting payslips | 87,000 | 28,000 |
| Waiting statements | 70,000 | 47 s of the peak |
| Kept answers, and checked signatures | 2 to 3 s of the flood | A later copy is sealed again. |
| After a restart | 4,096 roots for each gateway, and 1,048,576 wants at an operator | 300, and 13 for each waiting statement |
| Old blocks, after a restart | One of this size at a time | About 100, whose marks gateways still know. The other key nodes serve those reads meanwhile. |
| **A gateway's link** | About 137 MB a second, on those machines | **120 out and 75 in** |

An old value takes nine copies of 1.6 KB: the request with its list, the path and the ciphertext. All are hashes or points, so nothing compresses. Key nodes could fetch values themselves, for nine times the operators' work. The layout got eight gateways instead.

## The whole rate at one key node

The same small network, with `43c5bf21`, took 2,600 payslips and 800 statements a second beside 3,500 old values, and then 14,000 old values. Its only key node was killed in the peak.
A whole test suite ran on the same cores, so **it does not show that rate served on time:** payslips took 20.7 s at p99, and old values 16.2. It shows an overload. All 343,300 requests were answered, with no violation, and the key node was asked only 1.1 times for each. Readers hedge less by then too, so that is not the gateway's doing alone.

## What failed

- **Asking nine key nodes first for every covered read** (`543318e0`). In a backlog, four key nodes that took everything and answered nothing then had 2,601 reads served where the others had credit for 3,000.
- **The first reproduction showed no limit.** Its key node read old blocks for their marks, and so had every grant.
- I first gave the old limit as 2,831 reads a second. That was the report's mean over a window longer than the flood.

## Cost

A payslip and a statement took about 1,040 us at 300 payments a second, with four operators, on crowded cores: 465 to seal, 205 to take in two wants, and 340 for streams, blocks and votes. Beside the curve, no function took 4%. Nothing was changed for it, and the goal of 850 stands missed.

**`flood-x4`'s 1.41 s were not spent at any node.** For 25 s of that run up to 11,000 readers waited, while no gateway or key node held over 800, and key nodes were asked only 9.4 times for a read. So those readers had not called yet. Every read began by taking one fair lock in the client, [which is gone](late-readers.md). `payday-local`'s 0.77 s may be the same, but its report cannot show it.

[`buried-vote`](bugs/buried-vote.md) and [`replays-at-an-operator`](bugs/replays-at-an-operator.md) were thought through again, and nothing was built. Keeping every doubtful vote takes 450 bytes each at the least, or 5 GB. And one bad key node that claims to lack a vote looks just like an honest one beside four that withhold.
