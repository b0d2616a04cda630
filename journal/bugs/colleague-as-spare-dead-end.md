# colleague-as-spare-dead-end: A colleague who is named as the spare key cannot take over on the pages

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** The colleague had no Take over card. After a recovery on the command line, the payslips and $856 of uncollected pay could not be reached. The employer was taken as a spare without a question, and a spare could not be removed.

**Cause.** The card was shown only to somebody who was not hired, and the page always opened the worker of the wallet's own address.

**Fix.** Everybody has the card. Taking over opens that worker's pay, with a way back to one's own, and a repeat opens it again after a reload. Refusing a colleague would not have helped, since a spare can be hired later. Naming an officer's key needs a confirmation, and a button removes the spare.

**Test.** `apps/web/test/where-money-goes.test.ts`.
