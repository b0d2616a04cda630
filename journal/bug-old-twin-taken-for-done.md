# old-twin-taken-for-done: behind a stale backend, a sender called a transaction final that it had never landed

**State:** fixed

**How it showed.** While mending [stale-backend-refuses](bug-stale-backend-refuses.md), and then on a real ledger. A backend had stopped just before an account's transaction. A new process made the same call again, on purpose.
The sender reported it as final, with the receipt of the old one, and it never landed. That breaks C7 and L19. By reading, a second `dismiss` of a worker who had been hired again could so have exited 0, against C2.

**Cause.** The sender took its first nonce from `pending`, which the stale backend answered. The same call under the same nonce and fees has the same hash. The watcher had started at that backend's
finalized block and was still catching up, so it met the old transaction and took it for the new one.

**Fix.** The first nonce is at least the account's nonce at the newest block that the client knows, which is read by its hash. A client that has heard only stale backends still cannot tell (W22).

**Cost.** Two more calls, and one more round trip, for an account's first transaction in a process. Not measured.

**Test.** `a_stale_backend_does_not_make_an_old_transaction_pass_for_an_equal_new_one` in `crates/chain/tests/ledgers/recovering.rs`, which is the first case. It failed without the fix, and passes with it.

**Attack.** An independent review read the fix, and found no hole for a client that has heard one fresh backend before it signs. One that has heard only stale ones until then still meets the twin, even if it hears a fresh one later.

The pages had the same bug. A wallet takes its nonce from `pending`, and the page believed any receipt with the hash that it was given, so a second "Revoke" could pass for final on the receipt of the first.
It was shown on a simulated ledger, with a wallet that gives an old hash: "a change is not called done on the receipt of an equal, older one" in `web/test/stale.test.ts`, which failed without the repair.
A page now reads the final block before it sends, which costs one call, and calls the outcome unknown if the receipt is no newer. The SDK's `deployApp` and `sponsorApp` were only read, and have no such check:
the first verifies the application afterwards, and the second can meet a twin only if the sponsorship was withdrawn by other means. That repair has not been attacked.
