# worker-that-delivers-nothing: an operator whose workers only sent heartbeats passed for one that computes
**State:** fixed

**Found by.** An independent tester of upgrades and operations, on 6c8b07e.

**How it showed.** An operator was upgraded, and its `veilpay worker` was still b897c52. The worker joined, and dropped every task as malformed. The quorum needed that operator, so payslips failed. Yet `veilpay status` exited 0, `/readyz` said 200 and the operator logged nothing. By reading, no alert could fire.

**Cause.** The roster counted every worker that it heard from. One that missed a deadline lost its slots, but got them back after 5 s without having delivered anything.

**Fix.** Only a delivery makes a worker count. From when it joins or misses a deadline, it gets no work, but an empty job every 5 s, and the operator logs a warning. So an idle operator knows too, and a worker that recovers needs no real job to show it. The suspension that ended by time is gone. `docs/operating.md` has a section on upgrades.

The probe is not the job that was lost, since one job that no worker can deliver would then keep them all out for good. So a worker that delivers empty jobs and no real ones still counts from each probe until the next deadline, about 2 s in 7. A worker that reports an error for a job counts too, as the operator's own threads do. Neither was staged.

**Cost.** A worker starts one round trip later, or 5 s later if its first probe is lost. No message changed.

**Test.** `workers::a_worker_that_delivers_nothing_is_not_counted` has a real operator and server, and a worker that only beats. Before the fix it counted 1 worker, 2 slots and 3 running jobs. The roster's `only_a_delivery_makes_a_worker_count_at_first_and_after_a_missed_deadline` came with the fix. Two old tests of the roster were replaced: in `a_worker_that_beats_but_hangs_loses_its_job_and_gets_no_more` and `no_more_jobs_can_run_than_the_operator_has_slots`, a worker now answers its probe as it joins. Their assertions are the same.

**Attack.** An independent tester, on d4fa82f. With only a worker of b897c52, the operator counted none, warned and answered 503, and `status` exited 6.
Under load, NATS was killed 7 times and frozen twice, a worker was frozen twice and killed once, and the operator was frozen and killed. Both good workers always came back, and all 42 pay runs and payslips succeeded.
After one quick restart of NATS that lost jobs, both were out for 5.2 s, since the first probe comes only 5 s after a missed deadline. The old suspension was as long, but now `/readyz` answers 503 meanwhile.
The tester also read the two replaced tests, and found them as strict: limits, times and assertions are the same, and without the answered probe the first could not reach its missed deadline.

**Commits.** d096d9c.
