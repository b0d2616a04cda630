# checks-outlive-timeout: a silent wallet held a read for ever, whatever its time-out

**State:** fixed

**Found by.** An independent review of the fix of [search-outlives-timeout](search-outlives-timeout.md).

**How it showed.** The SDK read the ledger through a wallet that did not answer. A client's first `decrypt` with a `timeoutMs` of 50 never ended, against promise C6 and against "a read has one deadline".
`proveHandle` did not end at its `signal` when the wallet fell silent over the proof, and `waitForReceipt` did not end at its time-out.

**Cause.** The root of [search-outlives-timeout](search-outlives-timeout.md): a wallet's transport has no time-out, and these calls to the ledger were simply awaited.
The checks of the network, its key and a carry's app ran before the clock started. A client also shared a check that had not ended with all later calls, so that asking again could not have helped.

**Fix.** Each action that takes a time-out runs in one `Wait` from its first line. Time in the wallet's prompts still does not count. A time-out in the first checks has the new stage `connecting`, and the next call makes them anew.
`proveHandle` and `waitForReceipt` leave a call to the ledger behind when their wait ends. A decoding that has begun still gives its values, as it is meant to.

**Cost.** A client's first read spends some of its time-out on the checks. `Stage` has one more member, which only a `WaitTimeoutError` shows.

**Test.** "a wallet never answers the checks that come first, and later it does" is the first case, for all six actions. With it are "a wallet never answers the check of a proof" and "a wallet that never answers does not outlast the wait for a receipt". Each hung without the fix, and passes with it.
Ported tests: "every gateway is down" and "no busy or lying gateway…" make the first checks before their short time-outs start, as the SDK did for them. "a wallet never answers the search…" fires the newest timer, since the first signature now restarts the clock. Their assertions are the same.

**Attack.** An independent review did not break it. It ran 1,600 callers, eight to a client, with random time-outs and aborts, through the shared checks of the network and its key. The ledger was honest, of another chain, without a key, or failing, and the last three left some calls unanswered. No caller passed a check that the ledger failed, none got another's abort, and every patient caller of the honest ledger passed. By reading, a caller that already shares an unanswered check keeps it until its own time-out.
The three ported tests and the pages' helper are as strict as before. One of them could hang on a slow machine, as it could before the port, and [has been mended](search-outlives-timeout.md).

**Commits.** 3f54fe4.
