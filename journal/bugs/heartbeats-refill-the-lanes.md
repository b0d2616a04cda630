# heartbeats-refill-the-lanes: with remote workers, other work passed payslips without limit

**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** With eight workers over NATS, payslips took 30 s behind another sponsor's sum. With the operator's own threads they took 2 s.

**Cause.** Each heartbeat resized the engine, and a resize gave every lane full savings.

**Fix.** A resize keeps a lane as full as it was, and keeps its debt. So workers that come and go gain it nothing either. The same payslips now take 2.7 s on a busy machine.

**Cost.** Figures that were measured with workers over NATS ran with unbounded lanes, so totals and other requests may take longer there than was measured. They have not been measured again.

**Test.** `a_lane_gains_nothing_when_workers_report_or_come_and_go`.
