# replaced-registrar-stays-ready: a registrar whose key had been replaced said that it was ready

**State:** fixed

**Found by.** An independent test of the fix of [registrar-cannot-be-replaced](registrar-cannot-be-replaced.md), as a suspicion. No release had it.

**How it showed.** `/readyz` answered 200, although the contract would refuse each of its grants.

**Cause.** The process compared its key with the contract's only at its start.

**Fix.** It does so each second. While another key is named, it is not ready, says why, sends no grant, and goes on relaying. So the next key can start before it is named, and needs no restart if a restore has lost its naming.

**Cost.** One call a second. Where the registrar is a contract, a wrong key waits and does not end with 3.

**Test.** `parties_that_share_only_public_halves_run_a_payday_over_tls`.
