# slow-copy: one slow liar held a restarted operator for 45 to 86 s, though honest peers had everything
**State:** fixed

**Found by.** An independent review of b897c52, which looked at remote workers, checkpoints and lying peers.

**How it showed.** The operator's first choice of peer gave true pages and true ciphertexts, each after 2.5 s. That cost 5 s for each page of 4,096 operations, and whoever has a quota can make the block larger.

**Cause.** Each call had a time-out, but a peer was judged slow only when its whole round had ended.

**Fix.** A search is judged after each page, by the same pace as a round, and given up if it has fallen behind. The next peer goes on with the next page, so that peers who are all slow still get through a batch.

A liar can still cost one page, which is two time-outs of 3 s, where a silent peer costs one. Six in a row cost up to 36 s by that sum, whatever the size of the block. Asking the next peer without waiting would shorten that, but would multiply the load on honest peers just when they are slow, and was not tried.

**Cost.** None known.

**Test.** `e2e`: `a_peer_that_copies_slowly_holds_a_restarted_operator_little_longer_than_a_silent_one`, the first case, passes. `a_slow_peer_is_left_after_one_page_and_the_next_goes_on_from_there`. Replaced: `a_batch_whose_manifest_exceeds_one_reply_is_copied` takes its search up again if a busy machine made it slow, and checks the same results.

**Attack.** An independent review ran the first case (7.7 s with the slow peer, 7.5 s with a silent one), and read the search against true but useless pages and a peer that leads it past the end. It found nothing beyond the cost that is stated above. The replaced test checks the same results.

**Commits.** 12958d6.
