# hire-file-left-open: the page took back a dismissed worker unasked, and said that nothing had changed

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** A worker who was dismissed while a hire file lay open was hired again at the file's salary. One whom another file hired meanwhile was reported as hired on this file's terms.

**Cause.** The page hired whoever of the file was not employed when it sent, and reported the counts of the review.

**Fix.** It sends nothing if the newcomers are not those of the review, and hires only those. The contract refuses [a dismissal that was not reviewed](hire-undoes-dismissal.md). At the end the page checks that each newcomer has the salary that it sent, and names any other.

**Cost.** One more read of each newcomer's record.

**Test.** `apps/web/test/meanwhile.test.ts`. Its two first cases pass, with a call ported, and a third has the other hire land after the button is pressed.

**Attack.** An independent review read the page's code for a hire or a dismissal before, between and after its batches, and found no hole. It did not run these tests.

**Commits.** 27e1cab.
