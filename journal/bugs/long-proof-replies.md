# long-proof-replies: six bad operators added 2.5 GB to a key node

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client.

**How it showed.** Six of 20 operators voted at once on handles in a backlog. Asked for proofs, each sent 30 MB and stalled. With 39 reads waiting, a key node grew by 2.5 GB.

**Cause.** The key node began a call to each voter every second, whatever was under way, and let each reply have 32 MB.

**Fix.** An operator has one call for proofs at a time in each class, and the state machine hears of every call's end. A reply may have 1,200 bytes for each handle that was asked for.
So all 20 operators together can make a key node hold 74 MB of replies.

**Cost.** After a call that was lost, that operator is not asked for proofs again until its 12 s time-out. Other voters are.

**Test.** The first case, `six_bad_operators_cannot_fill_a_key_nodes_memory_with_replies`, failed before and passes. `an_operator_that_never_finishes_its_proofs_is_not_asked_for_more` holds the cause.
The simulator and the machine's tests now tell the key node when a call for proofs has failed, as the real shell does.

**Attack.** An independent review only read the fix, and found no hole: every call for proofs comes back, whether the operator or the ledger fails, and the longest valid proof fits in 1,200 bytes.
The changes to the simulator and to the machine's tests report a failed call as the real shell does, and loosen no check.

A second independent review ran six new bad operators at once, among 20, against a real key node with 39 reads waiting. They sent an endless error, a declared length of 4 GB, an endless reply in single bytes, a list that claims billions of proofs,
a header of 8 MB, and a reply that stalls while its operator keeps dropping its stream. The key node's peak rose from 29 MB to 49 MB, and all 39 reads were answered.
Four of them never had more than one call open. The two whose replies stall saw two at most, probably because the next call overtook the end of the one that had timed out.

**Commits.** f9bf482.
