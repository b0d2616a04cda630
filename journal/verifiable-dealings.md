# Dealings that anyone can verify

## The problem

In the first key generation, only a share's recipient can check it. So every node must confirm, and one absent node blocks the key.
Asking for fewer confirmations would let four bad dealers deal junk to four absent nodes, confirm, and leave: eight good shares would remain. The same trap would meet every change of committee.

## Options

| Option | Verdict |
|---|---|
| Complaints and justifications | They need deadlines, and an absent node complains of nothing. |
| A share in 32 limbs of one byte, with a third proof that they add up | Over 38 KB for 13 seats. |
| 16 limbs of 16 bits, whose randomness cancels | Chosen: 25,040 bytes for 13 seats. That the limbs add up needs no proof. The code is that of an [input of format 2](input-format-2.md). |

## What is easy to get wrong

- **A parcel's range proof is on the seat's own key.** Whoever has that key can forge it, and spoil that seat's share alone. Such a seat is a bad one already. A second generator would add a quarter to every dealing.
- **A first dealer proves that it knows its secret only through its parcels.** That takes as many seats with keys as the threshold. With fewer, the last dealer could cancel the others and choose the key. So a sharing with fewer is refused. The prototype had no seats without keys, and missed this.
- **The masked points alone prove nothing.** With a seat's key they can be made to add up for a wrong share, so the hints must be checked too.
- **Randomness may repeat,** as on a machine that is restored from a snapshot. One polynomial that is dealt to two committees would let their shares be mixed. So a dealer's randomness also hashes the sharing and its own share.
- **Other dealers give other shares.** All seats must combine the same dealings, so the ledger's order picks them.

## Opening in constant time

Opening a parcel first looked its digits up in a hash table. We argued that this happens once for each start, and that nobody outside can ask for it. An independent review questioned that.
The 144 addresses that are read are the whole share, a neighbour on the same machine can watch the cache, and every start repeats the trace. So each limb is now held against all 65,536 digits: 9.4 million comparisons for each start.

## Tests

`crates/cipher/tests/sharing.rs` and `src/sharing/tests.rs`. No outside firm has audited the proofs.

An independent review read `sharing`, `proved_limbs.rs` and the key node's `ceremony`, but not the Bulletproof's own equations, and found no fault. It asked:

| Could | No, because |
|---|---|
| A challenge leave something out? | The transcript has the sharing, dealer, commitments, seat and key, and then the limbs. The weights come after the range proof. |
| A seat's chosen key, such as `G` or another's, leak a share? | Each parcel has its own randomness. A copied key only gives that seat's share to the key's owner. |
| Randomness that cancels show anything? | Only the share times `G`, which the commitments give already. |
| A dealer that deals again, after a wipe, a reorganization or a cancelled change, add to what four seats know? | Each polynomial is new but for its constant, so points of two do not combine. |
| Two honest nodes choose other dealings? | A verdict has no randomness, and the order is read from final blocks. |
