# false-revocation: revoking a mistyped address looked like success

**State:** fixed

**Found by.** An independent review of b170554, which used the pages as a clerk would.

**How it showed.** "Take back all" with two digits swapped said in green that the address "may not read", in a short form that was the same as the real auditor's. That auditor kept its grant. `veilpay payroll revoke` said that the address held no grant, but exited 0.

**Cause.** A revocation is sent even if nothing is granted, since it also voids a grant on its way. The page never looked at what it had done.

**Fix.** It is still always sent. The page reads from the final receipt whether anything was taken back. If not, it says so in red, with whole addresses, and names the auditors who may still read.
The command line names auditors and tax authorities. It exits 1 if one of those has half of its bytes in common with the address that was typed.
Failing whenever nothing was taken back was rejected: a repeat after an unknown outcome, and the revocation of a grant that is held up, must both exit 0.

**Cost.** When nothing was taken back, the command line makes a call for each worker, since tax grants are listed by worker. The page names no tax authority.

**Test.** `taking back from a mistyped address…` in `apps/web/test/false-answers.test.ts`, which failed without the fix, and `a_mistyped_revocation_fails_and_names_who_may_still_read`.

**Attack.** An independent review tried the fix in a browser, on a running network, and found no wrong answer.
