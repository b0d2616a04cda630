# take-another: "Take another" drew an amount that the worker had already corrected

**State:** fixed

**Found by.** An independent review of b170554, which used the pages as a worker would.

**How it showed.** A worker asked for an advance of 800, was told that it might be a repeat, changed the box to 80 and pressed "Take another". The page drew $800.

**Cause.** The button acted on the amount that the question was about, and outlived that amount in the box.

**Fix.** The question is shown only while the box holds its amount, and the button names the amount. Having the button take whatever the box holds was rejected: a yes for 800 would then pass for a yes to a repeat of 80.

**Cost.** None.

**Test.** `"Take another" draws only the amount that the box shows`, in `apps/web/test/false-answers.test.ts`. It failed without the fix.

**Attack.** An independent review tried the fix in a browser, on a running network, and found no wrong answer.
