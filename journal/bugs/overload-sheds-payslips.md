# overload-sheds-payslips: a flood of old values kept payslips out of a gateway

**State:** fixed

**Found by.** [The project's own measurement](../one-gateway-at-national-rates.md#beyond-its-capacity).

**How it showed.** At 68,000 calls a second, one gateway left 2,230 of 19,980 payslips unanswered.

**Cause.** Two were found by reading, and repeated in tests.

- The gate counted calls, and not what they hold. With the pool, and the calls that stay a second before their refusal, that comes to more than the server's 4 GiB. A full server sheds any call, or closes its connection.
- A call was looked at only once more, after a second. If the gateway read its payment's block later than that, the payslip stayed in the flood's queue, or was sent away for up to 30 s.

**Fix.** The gate is full once the server uses three quarters of its bytes or requests, and refuses at once from 85% on. A waiting call is looked at whenever its wait has doubled. A gate that refuses at once, or is behind the ledger, sends nobody away for more than 3 s.

By arithmetic, the measurement's rig had also used up its own 393,000 streams, on which payslips then waited to be sent. That can happen behind a proxy with few connections too.
A gateway now sends GOAWAY when all 1,024 streams of a connection are open. Those calls go on, and the next comes on a new connection. Refusing other reads on a crowded connection was dropped on paper, since a proxy that opens another only when one is full would then never do so.

**Cost.** Whoever fills three quarters of a gateway's server in another way shrinks its gate to 1,024 calls. In those two cases, refused readers come back sooner. A proxy must be free to open more connections.

**Not run.** The measurement was not repeated, since it needs 16 quiet cores.

**Test.** `a_flood_of_other_reads_leaves_room_in_the_server_for_a_payslip_on_one_of_its_connections` and `a_payslip_leaves_the_queue_however_late_the_gateway_reads_its_block` fail with their fixes switched off. `a_full_gate_that_may_have_missed_a_mark_has_its_caller_back_by_finality` holds the 3 s.
`a_payslip_gets_a_stream_on_a_connection_that_other_reads_have_filled` lost its mark. Its server is now set up as a real gateway's is.
