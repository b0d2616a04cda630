# ledger-failure-blames-gateway: the SDK named an honest gateway as a liar whenever the ledger failed a call

**State:** fixed

**How it showed.** By reading every `catch` of the SDK, and then in a test. While the ledger failed, `decryptPublic` told `onFault` of each gateway that "the ledger did not accept its signatures", and moved it to the back.

**Cause.** Any failure of the call to `checkSignatures` was taken for a refusal.

**Fix.** Only a revert is. After any other failure the gateway is asked again later.

**Cost.** None.

**Test.** "it is named for signatures that the ledger refuses, but not when the ledger fails" finds three accusations without the fix, and one with it.

**Attack.** Not yet attacked.
