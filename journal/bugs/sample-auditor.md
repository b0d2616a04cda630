# sample-auditor: one click showed a real firm's totals to everyone

**State:** fixed

**Found by.** An independent review of b170554, which used the pages as a clerk would.

**How it showed.** On a network from `veilpay up --sample`, every firm's box for the auditor held the sample auditor's address. The server gives that account's key to anyone.

**Cause.** The page asked whether the network has a sample, and not whether this firm is that sample.

**Fix.** Only the sample firm's box is filled in. For any other firm the page refuses a grant to any sample account. The command line has no default reader.

**Cost.** None.

**Test.** `a real firm is not offered the sample's auditor, and cannot grant to it`, in `apps/web/test/false-answers.test.ts`. It failed without the fix.

**Attack.** An independent review tried the fix in a browser, on a running network, and found no wrong answer.
The command line still grants to a sample account whose address is typed in, since it does not know the sample.
