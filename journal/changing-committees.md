# Committees that change

*2027-01-08*

**The problem.** Both committees were fixed. [Five lost identity keys](bugs/lost-seats.md) lost every salary, a stolen one was a share for good, and [one absent node](bugs/absent-key-node.md) blocked the key.

## The design

Nine key nodes approve a change, and a delay passes. The ninth approval ends whatever was under way, so there are no attempts and no time-outs.
Anyone can verify a dealing, and every seat is dealt to whether it is present or not. [The manual](../docs/committees.md) has the steps.

| An earlier guess | Why it was wrong |
|---|---|
| Each seat registers a key for the epoch | If all must, one can block. If nine suffice, four honest absentees get no share. Keys must be standing ones. |
| Dealings go in storage | 25 KB would take over 17 million gas. As contract code they take under 6. |
| Nine old and nine new nodes confirm, and both epochs are served | Nine old ones have dealt already, and answering again is simpler than serving two. |
| The old dealing key is erased soon | A restore of the ledger would then lose the key. It is kept for 30 days. |
| Every dealing key is random | Then a node without a backup has a second secret to lose. The first follows from the identity, and random ones are made only where there is a backup folder. |
| An approval is a bit in the change's tally | It could never be taken back. Each key node now stands behind one change, whose id covers the serial and both epochs. So a roster that was edited from an old view cannot undo a later change. |
| A confirmation names its dealers | The first nine valid ones in the ledger's order are the same for all, and the public keys confirm that. |

The contract, and not only the command, refuses a change in which fewer than a quorum of operators stay. Those who leave are then no quorum to a key node that lags by one change, even with six bad ones who stay.

## How nodes follow

A `Network` value is one view of who sits. About 50 files read rosters from it, and most size their state by them when they start.

| Option | Verdict |
|---|---|
| The process replaces itself when an epoch is final (`apps/cli/src/seat.rs`) | **Chosen for now.** It is about 100 lines, and relies on starting, which every fault test exercises. But all nodes restart at the same moment, and open reads wait. |
| Each machine takes a new view as an input | No pause, but ballots, streams, credit and credentials each need a rule for a seat that changes hands. Not built. |

A node starts with the file's view, so that it answers `/healthz` while the ledger is down. It does no work until the ledger has shown that view to be current.
A gateway drops answers of another epoch than its own. So only a bad gateway can name a false one, and a client that waits for it holds up only that gateway's call.
A client that cannot reach the ledger keeps its last view, since an old payslip needs no ledger. Nine retired key nodes and a gateway could then show it a wrong value.

## What is left

- A newcomer among the operators starts copying only once it sits. It should follow from its approval on.
- An independent review of the ceremony found [one fault](bugs/resized-before-the-key.md). The dealing's proofs have had no outside audit.
