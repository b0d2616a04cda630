# change-fails-a-command: a change of members failed a proof that was on its way

**State:** fixed

**Found by.** A reading of the source and the manual.

**How it showed.** The command was refused, and worked when it was run again.

**Cause.** Signatures count only while their signers sit.

**Fix.** Every proof of a firm ends in `send_attested`. After a failure it asks the Decryption contract about the signatures, and if they are void it gets the newcomers'. The token's clients tried again already.

**Cost.** None.

**Test.** `an_advance_outlasts_a_change_of_members_and_is_not_called_refused_for_lack_of_gas`, in `apps/cli/tests/e2e/clerks/mishaps.rs`. Its host spoils one signer of the first signatures, which the contract refuses as it does a member who has left. No test times a real change into that block.
