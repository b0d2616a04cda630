# twin-withdrawal-is-refused: a withdrawal was refused, and paid

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** Of three equal `payroll withdraw` at once, two exited 4 because "another" was waiting.

**Cause.** Each action had its own list of the refusals that a twin can cause. This was the third list to lack one. The new test found the same in `withdraw 0`, `year`, `officers`, the page's deposit, `terms` for a debtor, and a hire that renews a secret.

**Fix.** There are no lists. After any refusal, `unless_done` asks whether this very request is done or under way. If so, the command does what comes after its steps. If that cannot be found out, it reports no refusal.

**Cost.** A refused job is prepared once more.

**Test.** `apps/payroll-client/tests/firms/interruptions.rs` has each action overtaken by its twin before each of its calls, and by each part of its twin before each of its transactions.
