# pages-give-up-before-finality: where finality takes over two minutes, the pages could never open totals or take a first advance

**State:** fixed

**Found by.** An independent tester of the clients.

**How it showed.** With no fault, on anvil with finality after 128 to 190 s, an auditor's "Open totals" and a worker's first advance each ended in "Gave up waiting". Asking again made a new request, which needed a new finality. That breaks D11, B9 and Y20. Ethereum takes 13 to 19 minutes.

**Cause.** The SDK's default time-out was two minutes on any chain, and the pages give none. Two more faults were found by reading. The SDK's requests expired after ten minutes, and key nodes do not answer a direct read that expires before its grant is final. And a page's wait for its own transaction never ended on a ledger that stood still.

**Fix.** When the default two minutes are over, the SDK waits until the ledger's newest block is final, and then as long again, up to two minutes. It stops waiting for that block after an hour, or after two minutes without a new one. It asks only the ledger. Going by the stage `not_final` would let one gateway hold a reader, or hide that stage. A `timeoutMs` that a caller gives is kept as before (C6).
A request now lasts an hour, as the Rust client's always did. The command line keeps its `--timeout`.
The pages' waits for a transaction, a refusal or an advance to be final end once the ledger stands still. The waits of a pay run and its review for other senders' blocks still end only when the user stops them or a call fails.

**Cost.** A read that cannot succeed says so later: by seconds on the bundled ledger, by two minutes on one that stands still, and by up to 21 on Ethereum. Meanwhile it makes two calls a second. A gateway can replay an SDK's request for an hour, and not ten minutes; the answer is sealed to the reader.

**Test.** `sdk/test/finality.test.ts`, and in `apps/web/test/long-waits.test.ts`: "a page says that the outcome is unknown once the ledger stands still". Both turn the clock over a made-up ledger. No real chain with Ethereum's finality was run, so the expiry was not seen to fail a read.

**Attack.** An independent tester ran the pages in Chromium, on anvil with 64 blocks to finality. When the chain stopped, an auditor's read, a requested advance and one whose settlement was in a block gave up after 235 to 247 s. Both advances said that the outcome was unknown.
Once it went on, the first worker pressed again, and the second's settlement became final. Each had drawn once.
With finality after 620 s, longer than a request used to last, the auditor's totals opened after 631 s. A first advance outlasted one such finality, and succeeded once the chain was sped up. A silent gateway and the limit of an hour were not tried.
By reading, a page's wait for its transaction has no end while blocks come and none becomes final. No older test was changed by the fix.

**Commits.** 328b228.
