# slow-safe-never-creates-a-firm: every try began with a step that was done

**State:** fixed

**Found by.** An independent test of the clients, with a Safe's own contracts.

**How it showed.** A Safe whose owners took over three minutes to confirm could never create a firm. Each try queued `setSponsorship` again, and ended with an unknown outcome.

**Cause.** The page sent that agreement without looking whether the ledger had it. So did the step that creates the keeper of a firm's proposals.

**Fix.** Both look first.

**Cost.** One read.

**Test.** "a second try to create a firm does not ask again…" in `apps/web/test/new-firm-keys.test.ts`, which failed before. The keeper's step has no test of a repeat.
