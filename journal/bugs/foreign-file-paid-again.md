# foreign-file-paid-again: a file that a wallet with random signatures had paid was paid again unasked

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A bonus file was paid with a key that the next session does not have. After one run for somebody else, the same file was paid again with no question.

**Cause.** Such a run's fingerprint says nothing, and the clients asked only if it was the latest run.

**Fix.** They also ask about any such run, however old, that had as many workers and paid only workers of this file. Named periods guard this wallet too, since they need no signature.

We also looked at a wallet that alters a call, and changed nothing. It holds the employer's key, so it can send any payment that it likes. A bonus that it spoils is named, at once and whenever the file is given again, and can be paid in a later run. The story of the pages and `e2e/files.rs` test that.

**Cost.** Such a firm is asked more often, with one call for each run of the same size.

**Test.** `a_file_that_a_wallet_with_random_signatures_paid…` in `e2e/runs.rs`. The page has the same rule, tested in `apps/web/test/periods.test.ts`.

**Attack.** An independent review read both clients, ran the test, and gave the page its own. The rule held. It cannot tell such a file once lines were added or removed, which only a named period guards.

**Commits.** a3a316c.
