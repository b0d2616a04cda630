# deployed-nothing: after a reorganization, `veilpay deploy` said "Deployed" and had created no contract
**State:** fixed

**Found by.** An independent review of the fix of [deploy-never-ends](deploy-never-ends.md).

**How it showed.** An independent review found it by reading, and showed it with a test. A reorganization dropped the factory, and another transaction of the deployer's account took its nonce.
The command exited 0, and wrote a network file whose addresses held no code.

**Cause.** The factory's address follows from its nonce, which was read from a block that was not final. The factory was sent again under a new nonce, and the calls to the old address succeeded, as every call to an address without code does.

**Fix.** The factory must be final under the nonce from which the addresses were derived. Otherwise the command writes no file, exits 8, and says to run it again.

**Cost.** None.

**Test.** `a_deployment_whose_factory_loses_its_nonce_does_not_pass_for_done` in `e2e/parties.rs` is the first case. It fails without the fix.

**Attack.** An independent review ran the test, and read the other orders in which a reorganization can leave the factory and the creations. It found no false "Deployed":
a creation that takes the factory's nonce moves the factory too, which is refused, and with the factory final under its nonce every creation comes after it.

**Commits.** 72b74c7.
