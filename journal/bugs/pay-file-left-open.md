# pay-file-left-open: the page paid a salary of zero, and said "final", if that salary was rejected while the file lay open

**State:** fixed

**Found by.** The author of its fix, in a search of the pages for wrong answers.

**How it showed.** A pay file was chosen. Then a worker's salary was set with an input that the network rejected, and that became final. The clerk pressed the button. The page paid the worker, whose salary now counted as $0.00, which used up its place in the period, and said "Run 4 is final".

**Cause.** The page looked for rejected salaries when the file was chosen, and a file can lie open for any time. The command line looks just before it sends.

**Fix.** The page looks again when the button is pressed, and sends nothing if it finds one.

**Cost.** One more call for each worker who is still to be paid. Salaries that were set since their workers' last pay are verified a second time. Time was not measured.

**Test.** "a salary that is rejected while the file lies open is not paid as zero" in `apps/web/test/periods.test.ts` is the first case, and fails without the fix.

**Attack.** An independent review read the fix and ran its test, and both held. A salary that is rejected after the button is pressed was still paid as zero, on the command line too. That was run, and is [salary-rejected-meanwhile](salary-rejected-meanwhile.md).
An independent tester reran the case in a real browser on three replicas, with the rejected salary in the file's second batch, and nothing was sent. A salary that was rejected after the button was pressed was named with its run, and stopped the next file. The page looks at the newest block, though, so a reorganization can drop a correction that it saw: see that entry's attack.

**Commits.** cb4e0ca.
