# created-firm-without-its-sponsor: `payroll create` said "done", and the firm never got its employer's quota
**State:** fixed

**Found by.** An independent tester of the clients.

**How it showed.** An employer created two firms at once with one key. Both commands exited 0, but in 9 of 14 pairs one firm had no sponsor, so its payslips were best effort. That breaks C2.

**Cause.** The command sent the sponsorship and the creation, and waited only for the second. If another process took the first one's nonce, the command ended before the sponsorship was signed anew.

**Fix.** It waits for both.

**Cost.** None, unless a nonce is taken. Then it waits for finality once more.

**Test.** `a_firm_is_not_called_created_while_its_sponsorship_is_displaced`, which failed without the fix.

**Attack.** An independent tester reran the case on three replicas, and both firms had their sponsor in 10 of 10 pairs. Six employers then created three firms each at once, while reorganizations dropped 61 transactions. All 18 commands exited 0, and each firm had its sponsor.

**Commits.** 8fa7b3e.
