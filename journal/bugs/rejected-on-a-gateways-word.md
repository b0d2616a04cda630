# rejected-on-a-gateways-word: the network's page said that a good input counts as zero, because a gateway said so

**State:** fixed

**Found by.** [A reading of how the clients treat errors](../admitted-and-suspected.md). Who made it is not recorded.

**How it showed.** By reading. A lying gateway marks a handle as rejected. The page then said "This input was rejected", right above "This browser checked the ciphertext".

**Cause.** The page showed the gateway's flag, although the proof that it had checked settles the matter.

**Fix.** With a proof, the page goes by that. Without one, it says whose word it is.

**Cost.** None.

**Test.** "the dashboard shows the committees, and follows a handle to its checkpoint" now has gateways that tell this lie, and fails without the fix.

**Attack.** An independent review read the page and `proveHandle`, and ran the test. The proof's verdict follows from the ciphertext that was checked against the checkpoint, so a gateway can neither make nor hide a rejection once there is a proof. Nothing broke.

**Commits.** eaf838b.
