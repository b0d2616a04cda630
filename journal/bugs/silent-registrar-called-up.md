# silent-registrar-called-up: The Network page says that all nodes are up while the registrar is silent

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** Workers without gas could do nothing, under a green verdict.

**Cause.** The page knew only what gateways report, and none speaks to the registrar.

**Fix.** It asks the registrar itself, and says so if that does not answer.

**Test.** `apps/web/test/office-words.test.ts`.
