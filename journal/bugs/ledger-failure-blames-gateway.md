# ledger-failure-blames-gateway: the SDK named an honest gateway as a liar whenever the ledger failed a call

**State:** fixed

**Found by.** [A reading of how the clients treat errors](../admitted-and-suspected.md). Who made it is not recorded.

**How it showed.** By reading every `catch` of the SDK, and then in a test. While the ledger failed, `decryptPublic` told `onFault` of each gateway that "the ledger did not accept its signatures", and moved it to the back.

**Cause.** Any failure of the call to `checkSignatures` was taken for a refusal.

**Fix.** Only a revert is. After any other failure the gateway is asked again later.

**Cost.** None.

**Test.** "it is named for signatures that the ledger refuses, but not when the ledger fails" finds three accusations without the fix, and one with it.

**Attack.** An independent review found two more ways to have an honest gateway named, and each has a test that fails without its repair.
When the ledger failed the calls that confirm a refusal, the SDK named the gateway for a refusal that was true. It now asks again later ("a gateway is not named for a true refusal that the ledger fails to confirm").
The new accusation of 10 s of silence also fell on a gateway that had answered at once, if the reader's own thread was busy that long, as a large decoding makes it. Such a stretch now counts as one second ("a gateway is not called silent because the reader's own thread was busy").
The Rust client names no gateway to its caller.

A second review read both repairs, and broke the second. The 10 s went on counting after a gateway had refused, while the ledger was asked about it, so a slow ledger had an honest gateway named for saying nothing. The count now ends with the refusal ("a gateway is not called silent while the ledger is asked about its refusal", which fails without that). A third review saw that test fail without the repair, and held the ledger's head still for 12 s after true refusals. No gateway was named.
The first held. Only a failure of the ledger spares a gateway, and a refusal that the ledger contradicts still names it.

**Commits.** 74cab81, 37e8f16, 19cf3b3, f7a4914.
