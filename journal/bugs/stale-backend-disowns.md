# stale-backend-disowns: one call to a stale backend made a client say that a network, a key, an app or a quota was not there

**State:** fixed

**Found by.** [A reading of how the clients treat errors](../admitted-and-suspected.md). Who made it is not recorded.

**How it showed.** By reading every place where a client gives a verdict, and then in tests. The SDK said of a genuine network that its file was altered. The Rust client said that the network's key had changed, that an app in a block that was not yet final was not genuine, and that a sponsor had no quota. The registrar reads quotas in the same way, and so could have filled a bucket again. That breaks L19.

**Cause.** These reads named the block `latest`, which a stale backend takes for its own. [sdk-stale-app](sdk-stale-app.md) had mended the others.

**Fix.** Before either client says no, it asks again of the newest block that it knows, by its hash. The Rust client always reads quotas there, as the SDK does.

**Cost.** One more call for each read of a quota in Rust, and two for a no.

**Test.** "a stale backend does not make a genuine network seem false", and `a_stale_backend_disowns_no_app_key_or_quota`. Both fail without the fix, the second at its check of the key. It replaces `a_stale_head_does_not_disown_an_app_that_a_final_block_records`, and keeps its assertions.

**Attack.** An independent review read the changes, searched both clients and the pages for other uses of `latest`, and found none that gives a no on a stale backend's word. It wrote no test of its own. The replaced test is stricter than the old one.
A client whose every call reaches a stale backend, and which has never heard a newer block, still cannot tell (W22).

**Commits.** 7d4fb32.
