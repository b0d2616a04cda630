# move-hides-a-tax-read: a worker's page left out reads of its pay from before a move
**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** A tax authority read a worker's year at a moved firm's new address. Her page there said that no request was on record. That breaks N70.

**Cause.** That grant lies in the old firm, and the page listed only the new firm's.

**Fix.** It lists the old firm's grants too, under the address that was hired, and looks for requests of both.

**Test.** "the worker is told of a read of its pay from before the move", in `apps/web/test/moved-firm.test.ts`.
