# back-button-shows-payslip: a decrypted payslip came back after its reader had left the page

**State:** fixed

**How it showed.** A worker opened a payslip and went to another site. The Back button restored the page, signed in and with every line in the clear.

**Cause.** Browsers keep a page that is left, with its memory, and nothing handled `pagehide`.

**Fix.** Both pages sign out on `pagehide`, which drops all that was decrypted and ends whatever was under way.

**Cost.** Whoever comes back must sign in again.

**Test.** `web/test/back-button.test.ts`, which is the first case, and passes.

**Attack.** An independent review only read it. Both pages keep what they decrypt below the one component that signs out, and a sign-in that is under way is ended too. It found no hole.

**Commits.** f1f10dd.
