# A key node's signatures, eight at a time

10 January 2027. Built in ff5cd9e0 (the arithmetic) and 223dabaf (batches and their bytes).

## The problem

In [a national flood](national-on-tables.md), 40% of a key node's time went to recovering secp256k1 signatures, and a gateway sent 36 KB for a read.

**We first blamed the 14 votes of a read, and that was wrong.** One signature already covered a batch of votes, and was checked once. That is a few thousand recoveries a second, however many reads there are.
But nearly every read of a flood is a new reader's, whose permit is recovered at its gateway and at nine key nodes, for 45 µs each. The votes were the bytes: 14 signatures and 14 paths, nine times.

## The options

| Option | Result | Verdict |
|---|---|---|
| Recover eight signatures at once, with IFMA | About 12 µs each. No format and no argument changes. | Built |
| The gateway brings the key, and key nodes verify a batch in one sum | Half of libsecp256k1's multiplications, computed. It has no such call, and one bad signature makes a batch start over. | Lost |
| Tables for known keys | Readers' keys are not known. | Lost |
| Each operator signs one tree for all gateways in a tick | It saves about 1% of a core, computed. Paths grow longer. | Lost |
| A MAC from each operator to each key node | A gateway cannot check it, so six liars could force the signatures on every read. | Lost |
| Each signature once in a batch, and each path once in a read | 0.8 KB for an old value by votes, if operators sign the same tree. **In a national run they never did,** and a gateway still sent 33 KB for such a read. | Replaced |
| Each signature and each sibling once in a batch | 3.7 KB alone, and 1.3 in a batch of 32, whatever the trees. Writing it takes a gateway 4 µs for each key node. In a later national run, on slower hosts, gateways sent 8 to 28% less for a read while values went by votes, where we had expected half. That run cannot show whether it saved processor time. | Built |
| No lists of votes for key nodes, so gateways bring those of payslips too | 530 lines fewer, and no [buried vote](bugs/buried-vote.md). But a gateway would send 25 KB for a payslip and not 5, computed. | Lost |

The recovery uses complete formulas, which take a third more multiplications for a doubling than libsecp256k1's, so that no chosen signature can meet a special case. Its tests hold it against libsecp256k1 on random bytes, on the edges of each range, and on sums whose terms are equal or cancel.
One further run compared a million random signatures. Without IFMA, and for a single signature, libsecp256k1 does the work.

A vote now takes as few as two bytes, so a stranger pays for each vote as well as for its bytes.

## The result

Microseconds of one key node's processor for a read, by `keynode-costs`, in batches of 32. The two builds ran alternately, three times each, on a shared Xeon of family 6, model 207. These are the medians, and no run was 3% off its own.

| | By libsecp256k1 | On lanes | With no new signature or session |
|---|---|---|---|
| Payslip | 116 | **83** | 62 |
| Old value by its path | 119 | **86** | 66 |
| Old value by votes, on trees that are alike | 131 | **90** | 66 |
| Statement by votes | 610 | **596** | 555 |

**The size of a batch matters more.** An old value takes 286, 203, 127, 89 and 86 µs in batches of 1, 2, 4, 8 and 32. A quarter of `payday-local`'s flood, on four overloaded cores, brought about five at a time, and its key nodes' time fell by only a tenth in one run of each build.

In [the next national run](national-with-faster-nodes.md), a key node took about 100 µs for an ask, and 1.5 to 1.8 cores in the flood. It had taken 264 in a run across regions before this and the gateways' larger batches, on other hosts.

## The roofline

Five hints take about 21,000 multiplications in the field: 265 to decode each, 2,500 for its product and 265 to encode that, and 6,100 for the proof. A new session adds 2,600 for its agreement, and about 3,000 for its permit.
At 60 cycles for eight, and 2.7 GHz, that is 74 µs, of the 86. A doubling is about 680 instructions on two ports, and takes what that allows.

| What is left | Gain, computed | Why not |
|---|---|---|
| Encode doubled points with one inversion | 4% | More code that must take constant time |
| Leave out a coordinate before each doubling | 2% | |
| Fold all limbs in pairs | 15 to 25% | A browser would search for 0.1 s longer. |
| Readers derive the four withholdings from the gross | A quarter to a third of a statement | It holds only for regular pay. |

A reader takes 347 µs for an old value there, and 108 for a new session. That is unchanged.

An unread payment brings a key node about 2.1 KB, computed: 0.7 of receipts, 64 bytes from each operator, and a fifth of the receipts again for the roll call. The limit is 3.5, so key nodes still check whole receipts against their root. Its 14 votes take 16 µs.
