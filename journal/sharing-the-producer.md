# Nobody can hold up a block

2027-01-04

**The problem.** One sender who queued transactions that each burned half a block made payslips wait 25 s. Senders took turns, and a transaction
that did not fit kept its turn, so everyone got one transaction in for each billion gas that the attacker burned. That attack used no processor
time. The same gas spent on BLAKE2F, curve arithmetic or hashing would hold the producer's one thread for many seconds, and no block would be sealed meanwhile.

## Options

Only the last was built. The others were ruled out by arithmetic.

| Option | Why not |
|---|---|
| Order by fee | The attacker has all the money that it wants. |
| A lower cap on a transaction's gas | A pay run of 200 workers declares 231 million. That much gas of the slowest precompiles still takes seconds. |
| Reprice opcodes | Contracts would cost other amounts than on the chains that this one stands in for, and the next slow opcode would reopen the hole. |
| Run long transactions on other threads, and check what they read before including them | It would refuse nothing. But a transaction that reads the block's number is void once that block is sealed, so one that outlasts a block could still never be included. |
| **Measure processor time, and share it fairly** | Only the producer executes, so it may give up on a transaction without anyone having to agree. |

[The rules](../docs/ledger.md#sharing-the-producer) follow from four observations.

- **A sender's share must be of what it uses, and not of turns.** Cost is the largest of its shares of time, gas and bytes. Logs cost 8 gas a byte, so a billion gas was 125 MB that every follower had to download.
- **A transaction must be stoppable.** `revm` runs under our own loop, which looks at the clock every 50,000 gas and at every call. A precompile cannot be stopped, so one call gets at most a million gas.
- **Time is counted on the thread's processor clock.** By the wall clock, a busy machine would refuse honest pay runs.
- **Room must be kept for latecomers.** Transactions run as they arrive, so a fair order alone still lets an early attacker fill the block.

## Wrong guesses

- Self-clocked fair queuing looked sufficient. On paper it failed with many accounts: once one of a hundred slow transactions has run, the clock has reached them all, and honest
  senders queue behind the other 99. Slow senders are now a lower class, and the clock moves by each waiting sender's share.
- Under true fair queuing, 2,000 new accounts leave a gateway one 2,001st of the time. Debts now halve with each block, so a steady sender stays ahead of a crowd of huge transactions.
- The first version moved a sender up to the virtual clock after each of its turns, which took away what it was owed. A sender of long transactions got twice the time of a sender of short ones. A unit test caught it.

## What is not solved

An attacker with many funded accounts, whose transactions declare less gas than honest ones, cannot be told from many customers, and gets as many shares.
A dropped transaction pays nothing, so an attacker can keep half of the producer's thread busy for free, though only with time that nobody else wants.
An honest transaction that needs more than 500 ms of processor time is refused, and has to be split.
