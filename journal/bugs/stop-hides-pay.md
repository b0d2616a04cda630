# stop-hides-pay: Stop returned to the file picker in silence, and everyone was paid

**State:** fixed

**Found by.** An independent review of b170554.

**How it showed.** A clerk pressed Stop at "0 of 4 on the ledger". The page showed the file picker again, and all four were paid. Hiring did the same. So did signing out, a reload, and a look at the Network page.

**Cause.** Stop threw away the task, and with it the only thing that could report on a batch that the wallet had already sent.

**Fix.** Stop now only keeps the next batch from being sent. The page waits until what was sent is final, and says how many are paid or hired, or that it was too late. An error half way says how many were done before it. Signing out or leaving asks first, and a run goes on while another page is shown.

**Test.** `apps/web/test/review.test.ts`: `a stop that comes too late…` and `a stop says how many are hired…`. Each presses Stop while the wallet holds a batch.

**Attack.** An independent review tried the page's review in a browser: two tabs with two spellings of one month, split amounts, a doubled column, and addresses with no key. None paid wrongly. The tab that lost did not say plainly that its own file had paid nobody, and now does. It found the changed tests as strict as before: they give dated periods, tick the review's yes, and see a bad file's three lines in two steps.
