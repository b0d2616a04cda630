# one-operator-blinds-the-dashboard: a lying operator could hide its wrong votes, or blank the network's page

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** An operator gave `"disagreements":{"0":"none"}` as part of its status, and the seven wrong votes that all key nodes reported were not shown. With an object in the place of a count, the page showed only "No gateway is answering".

**Cause.** Gateways relay any JSON that a node gives as its status, and the page computed on it.

**Fix.** Every figure from an operator, a key node or a gateway counts as zero unless it is a number in range (`apps/web/src/network/overview.ts`).

**Cost.** None.

**Test.** `apps/web/test/lying-status.test.ts`, which is the first case, and passes. It got a fourth lie, and now also checks the other figures. The lie was not played again on a real network.

**Attack.** An independent review read every use of a node's status on the page, and ran the test, which is stricter than the given one. No field is used unchecked. One liar can still accuse others, as before; the page says what nodes report.

**Commits.** bee8f80.
