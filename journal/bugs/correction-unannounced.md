# correction-unannounced: the page offered to pay a corrected file as a new run, and did not say that its workers had been paid

**State:** fixed

**Found by.** An independent review.

**How it showed.** An independent review paid a worker in one run and somebody else in the next, as a clerk does for a latecomer. It then chose a corrected file with the first worker. The page said only "Start run 4. Pays 2 workers a salary and a bonus", with that choice already made. One click would have paid the salary again.

**Cause.** In a firm that names no period, a changed file cannot be told from next month's, so a person must say which it is. On the command line the clerk does that by typing a new number. The page chooses the number itself, and relies on a sentence that says who was paid before, and when. That sentence looked only at the latest run.

**Fix.** Before a new run the page names every run in which workers of the file were last paid, with its date and their number.

The command line stays as it is. It refuses a corrected file under the old number, and a new number is the clerk's word for a new period, as a new name is. Refusing pay that follows within some hours would miss a correction on the next day, and stop a firm that pays daily. A firm that wants the contract to refuse must name its periods.

**Cost.** One more read for each worker whom the latest run did not pay, and one for each run back to the oldest of their last payments. Not measured.

**Test.** `a corrected file is said to pay again…` in `apps/web/test/periods.test.ts`, which is the first case. It fails without the fix.

**Attack.** An independent review broke it. The page looked for the last payments only if it had nothing else to say. A correction that takes out a month's only bonus makes the file equal to an earlier month's, and the page then named that old run alone, and not the one that had just paid these workers. A run that was abandoned, or begun with another wallet, hid it in the same way (read).
The page now names those runs whenever it offers to pay everyone. `a correction that equals an older file…` in `apps/web/test/periods.test.ts` fails without that.
A second review read that repair, ran nothing, and found no hole. Both choices that pay everyone now look for the last payments, a run is left out only if another sentence names it, and a dismissal does not erase when a worker was last paid.

**Commits.** 493e02c, aebac57.
