# next-registrar-ends-before-the-ledger: a new registrar ended for good if it started before the ledger

**State:** fixed

**Found by.** An independent test of the fix of [registrar-cannot-be-replaced](registrar-cannot-be-replaced.md). No release had it.

**How it showed.** With the ledger down and an empty data folder, the key that the key nodes had named ended with 3, after which no service manager starts it.

**Cause.** To refuse a wrong key without a ledger, the process took the endpoint's silence for a no.

**Fix.** That check and its note on disk are deleted. The process waits for the ledger, and ends only if its key can never be the registrar's. See also [replaced-registrar-stays-ready](replaced-registrar-stays-ready.md).

**Cost.** A wrong key is told only once the ledger answers. Until then the process is not ready.

**Test.** `parties_that_share_only_public_halves_run_a_payday_over_tls`. The wrong key has moved from `a_mistake_in_a_nodes_configuration_ends_it_with_code_3`, which has no ledger, to `a_key_that_can_never_be_the_registrars_ends_it_with_code_3`.
