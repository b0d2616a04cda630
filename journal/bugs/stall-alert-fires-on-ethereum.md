# stall-alert-fires-on-ethereum: `LedgerNotFinalizing` fired between any two of Ethereum's epochs

**State:** fixed

**Found by.** A reading of the alert rules.

**How it showed.** On a recorded series that finalizes 32 blocks every 6.4 minutes, the alert fired.

**Cause.** It expected a final block in every minute.

**Fix.** A minute counts only on a ledger that most operators saw finalize twice within three minutes, in the last hour. On any other, the alert waits 15 minutes.

**Cost.** A Prometheus that starts while the ledger is stopped takes 15 minutes to say so.

**Test.** "Ethereum's pace raises nothing until it stops" in `deploy/alerts.test.yml`, which fails with the old rule.
