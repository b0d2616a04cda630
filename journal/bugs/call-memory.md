# call-memory: one free `eth_call` of six bytes took 560 MB
**State:** fixed

**Found by.** Not recorded.

**How it showed.** It was found while working out what the ledger's threads can hold. A loop of empty logs took a node from 25 to 560 MB, and contracts that create each other took it to 430. Up to 16 such calls ran at once.

**Cause.** Only gas bounded a call's memory, and a call gets a billion gas for nothing.

**Fix.** The meter that stops a slow call also stops one whose memory, logs and changes pass 128 MiB. At most four long calls run at once.

**Cost.** A transaction that needs more can still be sent, but it cannot be simulated, and its gas cannot be estimated.

**Test.** `a_call_is_stopped_before_it_takes_all_the_memory_that_its_gas_would_buy`. The first case, run again: 160 and 300 MB.

**Attack.** An independent review read the meter and ran the test, and found nothing. One instruction between two checks can add at most 23 MB, which is what a billion gas buys. Calls that load many large contracts were not tried.

**Commits.** fb69b07.
