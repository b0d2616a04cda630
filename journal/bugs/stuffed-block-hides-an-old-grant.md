# stuffed-block-hides-an-old-grant: a stranger's logs kept a reader from finding any list that was granted before them

**State:** fixed

**Found by.** An independent review of the fix of [stuffed-block-hides-a-grant](stuffed-block-hides-a-grant.md).

**How it showed.** [stuffed-block-hides-a-grant](stuffed-block-hides-a-grant.md) left this. With viem's plain `http`, one block with over 10 MiB of logs made a read time out, each time, if its grant was in or before that block and no gateway pointed to it. The Rust client did the same on a ledger that refuses a block's logs.

**Cause.** The search gave up at the first block that it could not read, and began again at the head.

**Fix.** It now goes on past such a block, and the SDK reads that block's receipts. The block still rules out a denial, which is then a delay, since it may hold the list.

**Cost.** None beyond that of [fork-hides-a-grant](fork-hides-a-grant.md).

**Test.** `a_block_that_cannot_be_searched_hides_no_older_list_and_allows_no_denial`, and the cases "by the search" and "if it is before that block" of "despite a block with too many logs for viem, a grant is found…". All time out without the fix. That test has a new name, and now also pads the replies to searches by hash.

**Attack.** An independent review read both searches for an unread block that ends in a denial, or in a loop that makes no progress, and found neither. It ran the SDK's tests. The renamed test keeps its two old cases.
A reader who really has no grant, and names no lists, waits until its time-out for as long as such a block cannot be read.

**Commits.** 7d4fb32.
