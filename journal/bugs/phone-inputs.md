# phone-inputs: Amounts are hard to enter and read on a phone

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** The amount field asked for no number pad, fractions of a cent were 9 px, and some buttons were 32 px high.

**Cause.** The field and the styles did not allow for phones.

**Fix.** A worker's amount fields ask for the pad, those digits have 11 px, and the buttons 44 px.

**Test.** `apps/web/test/office-words.test.ts`.
