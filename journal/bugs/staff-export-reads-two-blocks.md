# staff-export-reads-two-blocks: the page's export of the staff mixed two times

**State:** fixed

**Found by.** A reading of the source and the manual.

**How it showed.** A worker who was renamed and raised meanwhile was exported with the old name and the new salary.

**Cause.** The page joined the list on its screen with terms that it read later.

**Fix.** Both fronts call `staff_with_terms`, which reads again if the terms' version changed meanwhile.

**Cost.** One more decryption.

**Test.** "the staff's export has the names and the terms of one time", in `apps/web/test/money-once.test.ts`.
