# Key nodes without a lock

2027-01-08. Every figure is a single run.

## The problem

In [the third national payday](rehearsing-payday.md#the-question-for-a-third-national-payday), two key nodes fell 15 and 20 blocks behind at the peak, on 2.5 of their 8 cores. Other tenants had a fifth to two fifths of their machines.
Operators and gateways lost about as much, use the same follower, and kept up. So downloading and decoding were not the limit by themselves. Reading the code gave four causes:

1. **Sixty operators' streams ran on the four threads for IO, and blocked there on the machine's one lock.** A block's download needs those threads for every chunk. Each want and each cancellation also took the lock by itself.
2. **A follower that finality had overtaken read its blocks again.** It now wanted by height what it had, or was fetching, by hash. Both late nodes stood still for two to six seconds at a time.
3. **Peak blocks were read one at a time.** One has 1.8 billion gas, and the follower allowed 1.5 at once.
4. **A restarted key node read an old block once for each gateway that asked,** in one queue, while those payslips held their streams' credit.

The crawl of old values afterwards was **not the congestion credit,** which was a suspect. One key node was asked 11,000 times a second, released as many answers, and shed none.
Five key nodes were slow, from steal or from the fourth cause, and gateways then asked all 13 for everything.

## The options

| Option | Verdict |
|---|---|
| More threads for IO | Not built. They would wait for the same lock. |
| Whole machines side by side, each with some of the gateways | Not built. Each would take in every block and every list. |
| One thread with a queue (`48141192`) | Nothing blocks, and no event costs a wake-up, since the thread sleeps from poll to poll. But the flood takes 51 to 54% of it. |
| Faster tables | Not built. No function took over 6% of the machine's time, and most of those are misses of the cache. I guessed a third to gain. |
| **A thread for requests, and one for each class's votes** (`a948ae2a`) | Chosen. The flood takes 29 to 32%, 14 to 16% and 2%. The price is up to 20 ms more on the way of votes. |

Those shares are processor time on crowded cores, from `cargo run --release -p veilpay-keynode --example soak 1 flood`: 2,000 payslips and 14,000 old values a second, half of them without a checkpoint.
I compiled only the machine's own crates as a release does. A read thus takes about 18 us of the busiest thread.

The second cause went in `c5c4069a` with the third, and the fourth in `48141192`. Tests hold the second and the fourth. **None of those three was timed by itself.**

## One real key node

A rig (`300ad092`) gave it 20 stand-in operators, of which two lie and four are silent, 12 gateways and 20 made-up blocks. It checks only that each request gets shares.
The peak has 6,000 payments and 3,600 old values a second, and the flood 3,000 and 14,400. A payslip cannot take under 6 s.

| Load | Cores | Program | Most blocks behind | Payslip, p50 and p99 | Old value, p50 and p99 |
|---|---|---|---|---|---|
| Peak | 8, each with a busy loop | Before | 16 | 16.3, and unanswered | 13.6, and unanswered |
| Peak | The same | After | 2 | 6.4 and 6.8 | 1.8 and 13.6 |
| Flood | The same | Before | 1 | 6.1 and 6.4 | 12.0, and unanswered |
| Flood | The same | After | 1 | 6.2 and 6.6 | 2.7 and 14.8 |
| Peak | 5, alone | After | 1 | 6.2 and 6.3 | 0.09 and 0.48 |
| Flood | 5, alone | After | 1 | 6.1 and 6.2 | 0.07 and 0.45 |
| Flood | 8, alone | After | 1 | 6.1 and 6.2 | 0.04 and 0.22 |

"Unanswered" is 12 s after the last block. The first row is the third national run's picture.

**Beside a busy loop on every core, old values are still late,** and so are statements at the peak, with 16.7 s at p99. Their sealers give way to payslips by niceness, and so to the loops too, which a host's steal would not make them do. That is my guess, and I did not test it.
There the requests' thread also got only 40% of the time that it was awake, and its events waited up to half a second.

## On many machines

The fourth national payday ran `0a805410`, which also has the gateways' and operators' cures. No key node was ever more than one block behind, and old values took 0.19 s at p99.

| Least and most among the key nodes | The peak | The flood |
|---|---|---|
| Requests a second | 8,200 to 9,500 | 13,000 to 17,800 |
| Cores in all | 2.8 to 3.3 | 3.4 to 3.8 |
| The requests' thread, % of a core | 25 to 34 | 32 to 43 |
| The thread for covered votes | 31 to 41 | 18 to 27 |
| Seconds to read a block | 0.14 to 0.25 | 0.05 to 0.15 |

So the busiest thread has a little over twice the time that it needs. **The hosts were kinder this time:** only one key node lost over a tenth of its machine at the peak. It lost 28%, and kept up.

## What failed

- **The split first made late payslips wait a block longer.** A pool now hears only after a poll that operators are behind, and had put off by then what it should demand at once. An existing test caught it. The pool now demands those when it hears.
- I expected telling 20 operators of each handle to be the flood's main cost. Writing those messages takes 2% of a core.

## Left open

- In the third run, a key node that never restarted read 67 old blocks. I do not know which requests asked for them.
- A gateway's allowance no longer counts the time that its wants take in the machine. Credit and the charge for bytes still bound it. An operator's does count it.
