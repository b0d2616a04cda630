# idle-ledger-stalls-a-search: while a ledger makes no block, a read that must search for its lists waits, and so does a true denial

**State:** open

**How it showed.** An independent review gave both clients a ledger whose head stands still. In the Rust client an allowed reader who named no lists timed out. In the SDK a stranger timed out where it should have been denied, and was denied once a block came. No verdict is false, but promise D11 covers chains that make a block only for a transaction. The bundled ledger makes empty blocks, and so is not affected. Neither is an allowed read that names its lists or needs none.

**Cause.** Since the second repair of [fork-hides-a-grant](bug-fork-hides-a-grant.md), a denial must hold in a higher block too, and a search for lists begins only after such a denial.

**Fix.** None was tried, for lack of time to test one. The repair stays, since a false denial is worse than a delay.
The search could begin after the first denial, with the higher block demanded only if it finds nothing. That would serve every allowed reader. A true denial would still wait, because an idle ledger looks just like a backend that has stopped.
Until then, name the lists, or send any transaction.

**Cost.** None.

**Test.** `a_list_is_found_while_the_ledger_makes_no_block` in `crates/client/tests/gateways/main.rs` is expected to fail. Its read succeeds if the wait for a higher block is taken out.

**Attack.** There is no fix to attack.
