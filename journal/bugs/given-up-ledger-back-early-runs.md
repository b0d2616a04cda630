# given-up-ledger-back-early-runs: a lost ledger that came back before key nodes had joined its restore was never halted
**State:** fixed

**Found by.** An independent test of the fixes of [old-folder-starts-silently](old-folder-starts-silently.md) and [trial-restore-halts-a-lone-ledger](trial-restore-halts-a-lone-ledger.md).

**How it showed.** It later got its address back, and confirmed payments.

**Cause.** d817f9ab looked for a standstill only at the time when the key nodes joined.

**Fix.** A testimony also has the time of the restore, and a standstill at either time counts.

**Test.** `key_nodes_halt_a_given_up_chain_that_has_run_and_restarted_since`.
