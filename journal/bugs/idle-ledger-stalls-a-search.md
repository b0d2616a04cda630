# idle-ledger-stalls-a-search: while a ledger makes no block, a read that must search for its lists waited, and a true denial still does

**State:** partly fixed

**Found by.** An independent review of the fix of [fork-hides-a-grant](fork-hides-a-grant.md).

**How it showed.** An independent review gave both clients a ledger whose head stands still. In the Rust client an allowed reader who named no lists timed out. In the SDK a stranger timed out where it should have been denied, and was denied once a block came. No verdict is false, but promise D11 covers chains that make a block only for a transaction. The bundled ledger makes empty blocks, and so is not affected. Neither is an allowed read that names its lists or needs none.

**Cause.** Since the second repair of [fork-hides-a-grant](fork-hides-a-grant.md), a denial must hold in a higher block too, and a search for lists began only after such a denial.

**Fix.** Both clients now search as soon as one head denies the request, while they wait for the higher block. If that search finds new lists, the request is signed again with them. If it fails it is repeated, and if it finds nothing it counts for nothing.
The way to `Denied` is unchanged: a denial at two heights, and then a whole search from the higher one.

**What stays open.** A true denial still waits for the next block, and ends as a delay if none comes. Any transaction ends the wait.
An idle ledger that never granted a value gives the same answers as a backend that stopped just before the grant. The gateways' word cannot settle it, since they may lie or use that backend too. So any rule that denies the stranger in the first case also denies the allowed reader in the second, and a false denial is worse than a delay. Only a new block tells the two apart, and a reader need not have the means to send a transaction.
For the same reason, a reader whose early search began at the head of an abandoned fork may have to wait for a higher block.

**Cost.** A stranger who names no lists searches until the higher block comes, and then starts again, so the ledger may be searched twice. An allowed reader no longer waits for a block before the search. Both are unmeasured.

**Test.** `a_list_is_found_while_the_ledger_makes_no_block` in `crates/client/tests/gateways/main.rs` is the first case. It was expected to fail, and now passes, for an old grant too. It now has the usual time-out, since it is meant to succeed. In the SDK, "a grant is found while the ledger makes no block, and nobody is denied" fails without the fix.
`a_search_from_a_head_that_stands_still_denies_nobody` holds the stopped backend, and `a_stranger_is_denied_while_the_ledger_makes_no_block` is expected to fail. The tests of [fork-hides-a-grant](fork-hides-a-grant.md) pass unchanged.

**Attack.** An independent review found no false denial, hang or unhandled rejection in either client, and one weak test.
It read both clients. The early search cannot deny, and it ends with its session. It ran the 33 Rust tests of gateways and the SDK's 13 of false denials, which passed. With the head standing still, it then failed each of the SDK's first twelve ledger calls in turn, and every allowed read succeeded. Aborting at each of them left no rejection unhandled. The Rust client got no such new attack, and the fault tests and the audit were not run.
`a_list_is_found_while_the_ledger_makes_no_block` is as strict with the usual time-out. Its old form, with 4 s, passes too, in 0.2 s, and the new form fails when the early search is taken out, since that ledger never makes a block.
`testing/mutants/denial-believed.patch` adds the same line in the same place. Four of the Rust tests fail with it. It was not run under the checker.
The weak test is the SDK's new one. It pins the head of a ledger that goes on, and that keeps state only from 8 blocks before the final one, which there is two or three seconds. The review's copy of that set-up timed out once the pinned block was older, so the test can fail on a loaded machine, though it was not itself seen to.
Its calls now read the newest state, which is the same. With a pause of 8 s after the head is pinned, the old form timed out and the new one passes.
A further review found the test as strict as before: its assertions, limits and pinned head are unchanged, it passes, and it still times out (at 25 s) when the SDK's early search is taken out.

**Commits.** 18dd4e4.
