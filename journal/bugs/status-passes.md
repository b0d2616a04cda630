# status-passes: `veilpay status` and `/readyz` said that the network worked while nothing new could be answered

**State:** fixed

**Found by.** Independent reviews of b897c52, which looked at the faults that the documents admitted; at the key nodes, streams and chain client; and at the command line under faults.

**How it showed.** `status` exited 0, with every node ready, when two of three replicas were dead, when the only operator had no worker, when key nodes or operators could get no receipts and were 300 blocks behind,
and when the only key node had lost its endpoint. It named no dead replica, and the alerts on quorums could not fire.

**Cause.** Readiness was judged only when a block arrived, and operators and gateways never took it back. It could not well be taken back, since the same flag decided whether a node served at all. `status` believed it.

**Fix.** Serving and being ready are now two things. Taking in a block within 32 of the head keeps a node ready for 30 s, so readiness lapses by itself, in the same way for every role and every cause.
A node that is not ready goes on serving what it has. A key node also looks at its lag on a timer, and over 32 blocks behind it pushes nothing, as promised. While it gets no blocks it holds expiry against its own clock, where it used to serve expired requests for ever.

`status` no longer rests on what nodes say alone. It waits to see a block sealed, and counts a node only if it takes that block in within 10 s, has a worker, and has its streams to the nodes that it reads from. It names each replica that is down or stale.
`OperatorQuorumLost` does not count an operator without workers. The new alert `KeyNodesCutOffFromOperators` covers the streams.

**Cost.** `status` takes a block's time longer, 10 s more for each group that has a stuck node, and 30 s on a ledger that answers and stands still. On a ledger whose blocks are over 30 s apart, nodes are ready only part of the time.
On a ledger that finalizes less often than every 30 s, `status` needs `--wait`, and otherwise exits 6 and says so.
A load balancer that goes by `/readyz` now drops a node that could still serve old values.

**Test.** The four first cases in `apps/cli/tests/e2e/status.rs` failed before and pass. New there are `nodes_that_lose_their_ledger_stop_being_ready_and_go_on_serving_what_they_have`, `one_dead_replica_is_named_and_the_network_still_works`
and `a_ledger_that_answers_and_stands_still_does_not_pass_for_working`. `a_request_expires_at_a_node_that_gets_no_blocks` holds the expiry in the state machine, and `deploy/alerts.test.yml` the alerts.
The two scripts, run again: with the only key node cut off, and with two replicas dead, `status` exits 6.
The unit test `an_operator_without_workers_stands_out` was replaced by one that has its cases and three more, since such an operator no longer counts as ready.

**Attack.** An independent review ran real networks against it, and got five wrong answers:

- With finality held back and blocks still coming, `status` exited 0. It now waits for a block to become final too, and each node must take that in.
- Nodes stayed ready on such a ledger. Readiness now lapses once finality has paused for as many blocks as it last trailed the head, and 32 more. That fits Ethereum's epochs by calculation, and was not run there.
  A node that starts during a long pause allows as long again, since it cannot know what is usual. `status` and the alert do not depend on that.
- `/readyz` gave 200 for an operator without workers, a key node with too few operators, and a gateway with too few key nodes. It now gives 503, and says what is lacking.
- The network's page counted those same nodes as up, which its test "counts no node as up that lacks its workers, or streams to enough of its peers" showed. It no longer does.
- A server that answers 200 to everything, such as a proxy's default page, counted as a ready node. A node that gives no status no longer counts.

The tests are `a_ledger_that_seals_blocks_and_finalizes_none_does_not_pass_for_working`, `a_node_that_reaches_too_few_of_those_that_it_reads_from_is_not_ready`, `a_server_that_only_says_yes_does_not_pass_for_a_gateway`,
and a new assertion in `operators_that_have_no_workers_do_not_pass_for_a_quorum`. None passes with the program as it was before the review.
`/readyz?alone` leaves peers and workers out, as `/readyz` did before. The local network, the audit, `payroll-under-faults` and the test of callers' memory now ask for that, so that they wait for what they waited for before.
A node that lies in its status still passes. The replaced unit test has every case of the old one, and the fix's four new tests each failed when their part of it was taken out.
A second independent review looked for false alarms, at a load average of 70 to 190. It started a network with three replicas six times, with blocks 0.1 to 17 s apart, and ran `status` four times right after each `up`. All 24 runs exited 0 and counted every node.
Once a gateway's `/readyz` still lacked its streams just after `status` had passed it, which fits its looking only once a second. No test asks for 200 there without waiting.
The review read every use of `status` and `/readyz` in the tests, and found no race. A few run `status` only once, and would fail if the machine held their nodes up for 10 s, or a single call for 5 s. It finds `?alone` as strict as what those callers asked before: it leaves out only what is new, and also heeds finality. A run of `payroll-under-faults` with 25 s of faults passed its `status` and every check; the audit was not run.
Eleven of the twelve tests that it ran passed. In `one_dead_replica_is_named_and_the_network_still_works`, a second replica had been ended by a SIGKILL whose sender was not found, on a shared machine, so `status` was right to fail. That test then passed five times of five.

**Commits.** 759f926, 7d5026d, e842860.
