# cut-off-leader-keeps-callers: a large leader that lost NATS kept its callers

**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** The leader was cut from NATS just before a block of over 2,048 jobs. The standby computed it all, but the leader still answered 200 to `/v1/leader`, so the operator stopped voting.

**Cause.** The loop that notices lost workers also published tasks, and blocked once the client's queue was full. And what `/v1/leader` said was written only by the coordinator, which can be stuck too.

**Fix.** Another task publishes, and what finds no room is dropped and retried. The loop itself writes who leads and how many workers there are.

**Test.** `workers_are_given_up_however_many_tasks_wait_for_a_server_that_is_gone`.
