# back-button-shows-payslip: a decrypted payslip came back after its reader had left the page

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** A worker opened a payslip and went to another site. The Back button restored the page, signed in and with every line in the clear.

**Cause.** Browsers keep a page that is left, with its memory, and nothing handled `pagehide`.

**Fix.** Both pages sign out on `pagehide`, which drops all that was decrypted and ends whatever was under way.

**Cost.** Whoever comes back must sign in again.

**Test.** `apps/web/test/back-button.test.ts`, which is the first case, and passes.

**Attack.** An independent review only read it. Both pages keep what they decrypt below the one component that signs out, and a sign-in that is under way is ended too. It found no hole.
A second independent review attacked it in Chromium, and it held. No amount and no session was in the page when the browser froze it, at the moment of its return, or six seconds later. It left with a payslip and the headroom open and an advance typed in, with the employer's totals open, and during a decryption that paused key nodes finished afterwards. Nothing came back after a second sign-in on the restored page, with the browser's cache of pages off, or by Back from the site's own links, and no field or storage held an amount. Other browsers, a wallet's sign-in and the process's memory were not tried.

**Commits.** f1f10dd.
