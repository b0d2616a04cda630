# wallet-spare-is-refused-halfway: a recovery to a contract wallet took over, and then said that it was refused

**State:** fixed

**Found by.** Independent tests of the clients and of the core. The fix of [recovery-leaves-tokens](recovery-leaves-tokens.md) had added the step that failed.

**How it showed.** `recovery use --wallet` locked the old key out, exited 4 on every try, and left $2,600 with the lost key.

**Cause.** The client named the wallet as its own reader, and tokens can go only to a key.

**Fix.** A recovery names the signer's key, or the one that the page derives. The contract refuses a new reader that has no key, so a dismissal cannot credit such an address either.

**Test.** The end of `spends_take_turns…` in `e2e/clerks/gasless.rs`, and `test_onlyItsOwnerCollects…` in `Money.t.sol`.
