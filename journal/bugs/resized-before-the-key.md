# resized-before-the-key: a key committee that changes its size before there is a key never makes one, or makes a weak one

**State:** fixed

**Found by.** An independent review of the ceremony, by reading. No release had it.

**How it showed.** The first ceremony has not ended, and the key nodes approve a roster of another size or threshold.

| Change | What happened |
|---|---|
| 13 seats to 22, of which 15 must take part | The nodes waited for 15 dealings, and only 13 could deal. |
| 13 seats to 4, of which 3 must take part | The first three dealings of *old* seats 0 to 3 made the key. Four old seats may be bad, so three bad ones could know it, although they had left. |

**Cause.** The two halves disagreed on who makes a first key. `Sharing` took the dealers for the new seats, and wanted the new threshold of dealings. The contract let the sitting members deal, and counted their threshold.
For the founders' own ceremony these are the same, and no test changed the size before it had ended.

**Fix.** While there is no key, a ceremony's `previous` is its own serial, as the founders' always was. The contract, the nodes and `status` all take the dealers from that one field.
Refusing such a change in `_check` would also have been safe. But a network whose first ceremony stalls is the one that most needs to change its roster, and those who leave would still have dealt.

**Cost.** None. A node's case for a previous committee with no key is gone.

**Test.** `test_aCommitteeThatGrowsBeforeThereIsAKeyDealsItAndNeedsItsOwnThreshold` and `test_thoseWhoLeaveBeforeThereIsAKeyHaveNoHandInIt`, in `contracts/test/Ceremonies.t.sol`, fail without the fix.
`a_committee_that_is_changed_before_there_is_a_key_makes_it_without_those_who_left`, in `nodes/keynode/tests/ceremony.rs`, has real nodes.

**Attack.** None yet.
