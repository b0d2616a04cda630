# status-counts-different-quorums: `veilpay status` passed when the key nodes that were ready were not those that the gateway reached

**State:** fixed

**Found by.** An independent tester of the operator's tools, on 6c8b07e.

**How it showed.** Of 4 key nodes, one stood behind a proxy that dropped WebSockets, and another had lost its ledger endpoint. `status` exited 0, no alert could fire, and every new payslip failed with code 6.
The key node that the gateway did not reach was never named.

**Cause.** Two counts were each held against the threshold: 3 key nodes were ready, and the gateway had 3 streams. A key node that gets no blocks keeps its streams, and only 2 were in both sets.

**Fix.** A gateway says which key nodes it reaches, in `key_nodes_reached` of its status and in a metric. `status`, the network's page and the new alert `GatewayReachesTooFewReadyKeyNodes` count only those that are ready too.
`status` names each ready key node to which a gateway has no stream.

**Cost.** A new field and two new metrics. `status` waits up to 10 s for a missing stream before it names it.
A gateway's own `/readyz` still goes by its streams alone, as operating.md says. A key node's streams to operators are still only counted: the tester found that the same two faults there stop no payslip.

**Test.** `a_gateways_stream_to_a_key_node_that_is_not_ready_does_not_count` in `apps/cli/tests/e2e/status.rs`, "counts no stream of a gateway to a key node that is not ready" in `apps/web/test/units.test.ts`,
and a case in `deploy/alerts.test.yml` fail without the fix. The tester's script, run again: `status` exits 6 with both faults, and 0 with either alone.

**Attack.** An independent tester ran the first case again on 9cce68b. `status` exited 6 with both faults, where the payslip failed, and 0 with either alone, where it opened.
It [never called a working network down](status-counts-the-wrong-node.md) in 55 calls during faults. The page and the alert were not run.

**Commits.** e65aad5.
