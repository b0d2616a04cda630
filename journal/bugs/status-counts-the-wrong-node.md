# status-counts-the-wrong-node: `veilpay status`, `/readyz` and the alerts counted whichever node answered at a URL

**State:** fixed

**Found by.** An independent tester of the operator's tools, on 6c8b07e.

**How it showed.** With 4 operators and 4 key nodes, `status` exited 0 while no new payslip could open, in three ways:

- A new network was deployed for the same parties and URLs, and the nodes still ran the old one.
- One key node ran with another's identity, and one was down.
- Two operators had each other's URL. Every `/readyz` gave 200 too, and the key nodes reported streams to all 4, so no alert could fire.

**Cause.** A caller said who it was, and the node that answered never did. Signatures kept the wrong node's votes and shares out, so no answer was wrong, but its status and its open stream counted.

**Fix.** Each node names its role, address and network in the reply's header `veilpay-node`, and `Peer` refuses a reply or a stream that bears another name than the network file gives.
That one check serves `status`, the network's page, and the counts of streams on which `/readyz` and the alerts rest. `status` prints who answered instead, and a node logs it.
The name is not signed, so a node that lies still passes.

**Cost.** A new header of about 130 bytes. `status` and the network's page count no node whose replies lack it, so a proxy must pass it on, and nodes of an earlier release do not count there.
Calls and streams go on without it, so nodes of both releases work together, and a stream to the wrong node of an earlier release still counts.
An operator at another's URL no longer serves its peers ciphertexts and proofs.

**Test.** `the_nodes_of_one_network_do_not_pass_for_those_of_the_next`, `a_node_at_the_url_of_another_does_not_pass_for_it` and `a_stream_to_the_wrong_node_does_not_make_a_reader_ready`
in `apps/cli/tests/e2e/status.rs` fail with the program as it was, and pass. The tester's script, run again: `status` exits 6 in all three cases and names the wrong nodes, and exits 0 after each repair.
In the third, the key nodes report 2 streams and their `/readyz` gives 503.

**Attack.** An independent tester ran the three cases again on 9cce68b: `status` exited 6 and named the wrong nodes, and 0 after each repair.
It also ran `status` 55 times on a network that worked, with 4 operators, 4 key nodes, 2 gateways and 3 replicas under pay runs, while one of each kind was killed, frozen or coming back.
Every call exited 0, and all 65 payslips opened. An earlier such run ended without a result, when its frozen processes got a SIGHUP from outside. No proxy that rewrites headers was tried.

**Commits.** 529b968.
