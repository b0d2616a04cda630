# standby-hides-lost-quorum: a standby counted toward the quorum in the alert

**State:** fixed

**Found by.** An independent test with outside programs.

**How it showed.** With 13 operators and one standby, `OperatorQuorumLost` stayed silent.

**Cause.** The rule counted ready processes.

**Fix.** The rule and the dashboard leave standbys out.

**Test.** `a standby does not make up the quorum until it takes over`, in `deploy/alerts.test.yml`.
