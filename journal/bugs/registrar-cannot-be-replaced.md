# registrar-cannot-be-replaced: a stolen or lost registrar key stays the registrar
**State:** open

**Found by.** The threat model.

**How it showed.** Its thief can delay everyone's work for good, and once it is lost nobody gets a new quota. No value is read or changed.

**Cause.** The registrar is an immutable of the executor, which can never change, since every handle names it.

**Fix.** None is possible on the ledger for a network that exists. Nodes could ignore the executor's quotas, but its events also say which checkpoint a result belongs to.
A new network could name a proxy that the key nodes govern. Every client that grants or asks for a quota would then have to go through it. That was not built.

**Test.** Expected to fail: `test_expectedToFail_theKeyNodesCanTakeAStolenRegistrarsPowerAway`.
