# registrar-is-ready-without-a-ledger: a registrar that had lost its ledger said that it was ready

**State:** fixed

**Found by.** An independent test of the nodes. 0.2.0 has it.

**How it showed.** 80 s after the ledger had stopped, `/readyz` answered 200, and each request for a quota 503.

**Cause.** It never reported progress, so its readiness could not lapse.

**Fix.** It asks for the head each second, and is ready for 30 s after each new block.

**Cost.** One call a second.

**Test.** `a_registrar_is_ready_only_while_its_ledger_makes_blocks` in `e2e/registrar.rs`.
