# subscriber-keeps-blocks: subscribers that read slowly kept gigabytes of old blocks, at no charge
**State:** fixed

**Found by.** An independent review of the fix of [caller-memory](caller-memory.md).

**How it showed.** An independent review filled every block of a real ledger node with 38 MiB of logs, and opened a subscription each second that read at a few megabytes a second.
The node grew from 2.3 GiB to 4.6 GiB. The blocks that it kept were in no account and in no stated ceiling. They were bounded, by about 45 (worked out).

**Cause.** A subscriber kept two whole views of the chain, each of 15 blocks: the one that it had been told of, and the one that it was being told of. [It was closed](stale-views.md) only once the node had forgotten all of the second.

**Fix.** A subscriber is told one block at a time. It keeps only the last, and those before it that a reorganization may still replace. So together they keep at most seven blocks of the chain that the node has let go, or 17 if a reply then stalls for its 10 s.

**Cost.** A subscriber is closed as soon as it is 15 blocks behind. Before, one that was that far behind in the middle of an announcement could still catch up.

**Test.** `a_subscriber_that_falls_behind_keeps_no_block_that_was_final_already`, in `devnet/ledger/src/launch.rs`, failed before and passes.
The first case, run again on a debug build: the node grew from 1.8 GiB to 3.0 GiB, which includes the logs that the subscribers are charged for.

**Attack.** An independent review broke the fix for honest subscribers. A connection chose at random between telling one block and serving one request. So one that always had requests waiting, each slower than a block, would fall further behind until it was closed.
Blocks now come first. `a_subscriber_that_always_has_calls_waiting_hears_of_every_block_before_the_next_is_served` failed before and passes, and also demands that no block is missed.
By reading, no reorganization loses a block or closes a subscriber that keeps up, and the project's followers poll as well and subscribe again after a second. The review corrected the bound of seven blocks.

The test had been rewritten after its first form failed under load. The review found it right in what it asserts, but a stall of about three seconds could still have failed it.
It now waits until the block is freed, and passes if the chain or the still open socket shows that the subscriber outlived the block. In that form it fails with the older code, and passed 40 of 40 runs, eight at a time on two busy cores.

A second independent review did not break the repair. A subscriber to all heads and logs kept 20 calls waiting on a real node, through 277 reorganizations. It stayed open, had 32,302 calls answered, and ended with exactly the 24,644 logs of the final chain.
That review found the rewritten test as strict as before: it failed when a connection was made to keep a whole view. Both tests passed 20 of 20 runs on two crowded cores, with the process stopped at random for up to 4 s.
By reading, the rewritten test can still fail if the machine stands still for the 10 s that a reply may take.

**Commits.** 6153f42, 9decef2.
