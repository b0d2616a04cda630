# subscriber-keeps-blocks: subscribers that read slowly kept gigabytes of old blocks, at no charge
**State:** fixed

**How it showed.** An independent review filled every block of a real ledger node with 38 MiB of logs, and opened a subscription each second that read at a few megabytes a second.
The node grew from 2.3 GiB to 4.6 GiB. The blocks that it kept were in no account and in no stated ceiling. They were bounded, by about 45 (worked out).

**Cause.** A subscriber kept two whole views of the chain, each of 15 blocks: the one that it had been told of, and the one that it was being told of. [It was closed](bug-stale-views.md) only once the node had forgotten all of the second.

**Fix.** A subscriber is told one block at a time. It keeps only the last, and those before it that a reorganization may still replace. So together they keep at most seven blocks of the chain that the node has let go.

**Cost.** A subscriber is closed as soon as it is 15 blocks behind. Before, one that was that far behind in the middle of an announcement could still catch up.

**Test.** `a_subscriber_that_falls_behind_keeps_no_block_that_was_final_already`, in `crates/ledger/src/launch.rs`, failed before and passes.
The first case, run again on a debug build: the node grew from 1.8 GiB to 3.0 GiB, which includes the logs that the subscribers are charged for.

**Attack.** Not yet attacked.
