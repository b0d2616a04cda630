# old-twin-taken-for-done: behind a stale backend, a sender called a transaction final that it had never landed

**State:** fixed

**Found by.** The author of the fix of [stale-backend-refuses](stale-backend-refuses.md).

**How it showed.** While mending [stale-backend-refuses](stale-backend-refuses.md), and then on a real ledger. A backend had stopped just before an account's transaction. A new process made the same call again, on purpose.
The sender reported it as final, with the receipt of the old one, and it never landed. That breaks C7 and L19. By reading, a second `dismiss` of a worker who had been hired again could so have exited 0, against C2.

**Cause.** The sender took its first nonce from `pending`, which the stale backend answered. The same call under the same nonce and fees has the same hash. The watcher had started at that backend's
finalized block and was still catching up, so it met the old transaction and took it for the new one.

**Fix.** No two transactions have the same hash any more, unless one process signed both. A sender salts its signatures with a random value of its own. A wallet cannot be asked for that, so the pages and the SDK's
two actions end the call's data with eight random bytes, which contracts ignore. Under a used nonce, a sender now signs anew, and a wallet's transaction is rejected.

The first fix, which stays because it saves that wait, takes the first nonce from the newest block that the client knows. The pages then compared a receipt's height with the final block, which is gone. Both had the holes below.

**Cost.** Two more calls, and one more round trip, for an account's first transaction in a process. A transaction of the pages or the SDK is eight bytes longer. Two processes that make the same call under the same nonce
used to share one transaction. Now the second waits until the first is final and sends its own, as it would for any other call. None of this was measured.

**Test.** `a_stale_backend_does_not_make_an_old_transaction_pass_for_an_equal_new_one` in `crates/chain/tests/ledgers/recovering.rs`, which is the first case, and the test after it.
"A sponsorship that was withdrawn is not renewed by the receipt of the first" in `sdk/test/receipts.test.ts`. "A change is not called done on the receipt of an equal one" in `apps/web/test/stale.test.ts`.
Each failed without its fix, and passes with it. The last replaces a test whose wallet gave the old hash for any data. Its wallet does so for equal data, and it has one more case. An independent review found it as strict: both cases fail without the random bytes, and with constant ones.

**Attack.** An independent review found the same bug in the pages, where a second "Revoke" could pass for final on the receipt of the first. A second review then broke both fixes, and showed three false reports of success:

- On a real ledger, a sender that had heard only a stale backend until it signed called the old transaction its own. That is not W22, since what it reported was never true.
- On a real ledger, `sponsorApp` returned normally for a sponsorship that had been withdrawn, and stayed so.
- On a simulated ledger, a page believed an old receipt that was newer than any final block that it had heard of.

The salt and the random bytes are its repair. A third review did not break it:

- **Keys (read).** The salt is extra input to libsecp256k1's RFC 6979 nonce, beside the key and the hash, so it can neither repeat nor bias a nonce. Only transactions are salted. Every other signature is as before.
- **Equal calls (run once each on real processes).** Two `fund`, two `payroll create`, two `payroll fund` and two `payroll year` were started together. All exited with 0, and the ether and the deposit arrived once.
  Of two equal `payroll rates`, one set the rates, and the other exited with 4 and said to run it again. That is the repair's cost: the second is now a call of its own, and the contract refuses it.
  By reading, advances and batches never merged, since each process encrypts anew. The contract keeps them single.
- **The eight bytes (read).** No contract of the product reads `msg.data` or its size. The SDK compares a replacement with what the ledger was sent, bytes included, and the search for a deposit's key ignores what follows it. No real browser wallet was tried.

**Commits.** f670f07, 6e6be3c, db2fcef.
