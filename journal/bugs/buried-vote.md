# buried-vote: an operator could vote wrongly and leave no evidence

**State:** partly fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** docs/key-nodes.md admitted it, against the promise that a wrong vote is kept as evidence (R10). In a test, an operator voted wrongly before anyone else, and then sent 4,096 other votes. The key node counted the wrong vote and had no exhibit.
A cheaper way was found too: an operator that replaced its wrong vote with the right one before the quorum formed was not even counted. Neither could get a wrong value accepted.

**Cause.** A signature covered a whole batch as one hash, so showing one vote meant keeping up to 256 KB. A key node could afford that only for each operator's newest 4,096 votes. A handle's ballot held only each operator's latest vote.

**Fix.** An operator signs the Merkle root of its batch. The ballot keeps each vote's path and signature, replaced votes included, until the handle is decided or more operators agree with the vote than may be bad.
Keeping whole batches for open ballots was considered. A liar could then have pinned 256 KB with each vote, and any cap on that would have let it bury a vote again.
The newest 4,096 votes are still kept, since they name liars who are more than may be bad.

**Cost.** The signature on votes has changed, so operators and key nodes must be upgraded together. An exhibit has a path in place of the batch, and an older `evidence.json` is ignored.
Checking a batch of 1,000 votes takes 0.43 ms, where it took about 0.07 (measured on a shared machine, the second from its parts). Signing one costs the operator most of that too. An operator's stream may now take 6% of a key node's core, where it was 4.
A vote in doubt takes about 150 bytes, and up to 900 if it was alone among junk in a full batch (worked out). A handle has none from honest operators once seven of them have voted. No benchmark was run.

**Test.** `a_wrong_vote_that_is_buried_under_others_is_kept` and `a_wrong_vote_that_is_taken_back_before_the_quorum_forms_is_kept`, in `nodes/keynode/tests/machine/operators.rs`, are the first cases. Both fail without the fix.
`a_wrong_vote_can_be_shown_wherever_it_stands_in_its_batch_and_shows_no_other` holds the paths, and `liars_who_are_more_than_may_be_bad_are_named_too` what the old code already did.
Three older tests looked at an exhibit's batch: `liars_are_named_with_their_own_signatures…`, `six_colluding_operators_change_nothing…`, and the fixture of those in `disk.rs`. They now check the signature through the path, which shows the voter and the vote at once. The audit's lying operators sign the root too.

**Attack.** An independent review ran the five tests of liars with real processes, which pass. It recovered the signer of batches of 0 to 100 votes with the audit's own code, but did not play the audit. The three changed tests are as strict as before.
By reading, no vote can be forged and nobody framed: leaves and branches have different prefixes, votes and checkpoints are different signed types, and no path leads to an empty batch's root. The SDK, the pages and the checker check no vote's signature.
The fix had brought a worse bug. Six liars who voted twice on each waiting handle made a key node hold 2,600 bytes for each, or 7,800 if they spread those votes among junk (measured). A full backlog has over a million handles, so that is 3 to 10 GB at every key node.
An operator now has at most 32,768 votes kept in doubt in each class, which is under 30 MB (worked out). The earliest stay, and any of them that is wrong names the liar once its handle is decided. `a_liar_has_only_so_many_votes_kept_however_long_the_backlog_and_the_first_still_names_it` holds that.

A second independent review attacked that bound, and it held. It limits only the signatures that are kept, so it drops no vote and delays no quorum, and only an operator's own votes take its room.
In `votes_count_at_once_though_their_operators_have_no_room_for_more_in_doubt`, a liar and six honest operators have no room left. The fourteenth honest vote still decides a handle, and only the liar is blamed.

**What is still open.** A liar that has filled its room can bury a further vote. To stay unnamed, it must fill it with votes that are right and ahead of all but five other operators, or on handles that the key node gives up before they are decided.
No wrong value can be accepted in this way. 

**Not taking a vote that finds no room was tried, and undone.** The wrong vote then left no exhibit either, and was no longer even counted in `wrong_votes`. And fourteen honest votes no longer decided a handle if the first six had found no room, so `votes_count_at_once_though_their_operators_have_no_room_for_more_in_doubt` failed.
Asking for such votes again was not written. It would cost honest operators a round trip when their backlog is longest, and a liar would simply not repeat its vote.
There is no small cure. A key node cannot tell which of a liar's early votes is the wrong one, and only the liar can sign it again. So to show any of them it must keep all, which is the 3 to 10 GB above, in memory or on disk.

**With lists, it was thought through again, and nothing was built.** To stop reading an operator that has no room could stall a quorum, if honest operators compute in different orders.
Spilling batches to disk lets a liar fill that. Keeping a random sample would catch a buried vote only by chance, and would lose the guarantee for the earliest.

**Keeping votes more compactly was worked out too.** A vote that is alone among junk needs its own signature and path, some 450 bytes, however it is stored. Only its signer can shorten that, and a liar will not.
So any bound on memory leaves a liar some vote that is not kept, and only counting no such vote would close the gap, which is the try above. A buried vote never helps to decide a handle, and a liar that has one of its kept votes found wrong is named all the same.

**Since [only gateways wait](../only-gateways-wait.md),** no vote on a value that a reader waits for can be buried: the gateway keeps them all, and shows key nodes the wrong ones. `a_wrong_vote_can_be_neither_taken_back_nor_buried_however_many_others_are_in_doubt` holds that.
What stays open is a vote in an operator's list, on a marked value that nobody reads before its checkpoint, while 16,384 of its others are in doubt. Such a vote counts for nothing. `a_wrong_vote_is_kept_while_its_operator_has_no_room_for_more_in_doubt` is expected to fail.

**Commits.** cfe5090, ee39b77, 99133925.
