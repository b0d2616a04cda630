# settled-advance-changes-the-headroom: A repeated advance can be told only that its headroom has changed

**State:** fixed

**Found by.** One failure of `new-firm-guards.test.ts` on a busy machine.

**How it showed.** A stranger had settled the worker's request. Pressing again said "Your headroom has changed", and not that the advance was drawn.

**Cause.** By reading: the client asked whether the reference had drawn, and then read the credit. The settlement became final between the two.

**Fix.** It asks again after reading the credit, which takes one more call.

**Test.** That one: "declines it, and a stranger sends it". It does not force the race.
