# few-peers-read-all: an operator that few peers answered read the whole ledger before it voted
**State:** fixed

**Found by.** Not recorded.

**How it showed.** With six claims, on a ledger of 10,000 blocks, the survey chose block 5, where the operator's disk ended. Ten bad seconds at its start thus made its return as long as the history, against O7.

**Cause.** Without seven claims it fell back on its own disk. Yet any final block is a safe start, since every skipped block is read in the end.

**Fix.** With fewer than 13 claims it starts at most 1,800 blocks behind the finalized one.

**Cost.** Should a block older than that lack a checkpoint, and no claim lead to it, its work is computed in the ledger's order as the past is read, without its marks and requests.

**Test.** `with_too_few_claims_it_reads_no_more_of_a_long_history_than_of_a_short_one` failed before the fix and passes with it. The engine's random histories already start at any final block. Real processes were not run.

**Attack.** An independent review found by reading that liars still decide only what is read first. No value is taken on a claim, and nobody votes before the head. On real processes, four operators that were all wiped skipped 1,100 blocks, and still gave the right sum and its proof.
**The fix had brought a stall.** When the quorum has been down for over 1,800 blocks, fewer than 13 can answer, and their true claims were passed over. On real processes a wiped operator skipped through block 471, although block 406 waited for its signature. Work without a checkpoint cannot be fetched, so that block, and all that builds on it, waits until the whole older history is copied, against O7.
Now the ledger is asked about each claim that would be passed over. If the next block has covered work and no checkpoint, the operator starts there. That costs up to 21 blocks read. `when_the_quorum_has_long_been_down_the_ledger_is_asked_about_the_few_claims` holds the choice of claims. The case on real processes was run again and started before that block. It is now `an_operator_that_one_peer_answers_hurries_from_the_first_block_that_lacks_its_checkpoint`, which fails if the look-up always says no, or always yes. It does not play a claim whose next block has a checkpoint. A second independent review only read that repair, and found no fault: a liar can lead it only to a block that does lack its checkpoint. Since [restart-in-a-rush](restart-in-a-rush.md), the block that is chosen here is where hurrying begins, and no longer the start. The limit and the look-up are both still needed, since hurried blocks are read oldest first and all others wait for the whole past.

**Commits.** 1ab5acb, 6b7b1f6.
