# page-undoes-a-new-payee: A tab puts back a payee and a rate that were changed elsewhere

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** A tab changed the state payee. The command line then named a new federal payee and raised that rate. The tab's next change, of the retirement payee, undid both: the replaced payee got $1,600 for good.

**Cause.** The forms copied all their fields at the first key stroke, never dropped the copy, and sent it whole.

**Fix.** `useEdits` keeps only the fields that were typed, and only until they are sent. The others are read from the ledger when the button is pressed, and the order is refused if the terms' version has changed since that read. Clearing the copy after a success would not have been enough: a form can be half filled in while another clerk works. It costs two more calls to the ledger.

**Test.** `apps/web/test/where-money-goes.test.ts`.
