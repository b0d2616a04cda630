# backlog-past-the-timeout-serves-nobody: once a backlog was as old as its readers' time-out, nobody was served

**State:** fixed

**Found by.** An independent test of the read path.

**How it showed.** One firm's readers came at 2.5 times capacity for 25 s, gave up after 10 s and asked again. Reads fell from 76 a second to none, and stayed there after the flood.

**Cause.** Gateways and key nodes served a flow strictly oldest first, so all sealing went to readers who left a moment later. A key node with few cores also took in more than it could seal, so the backlog formed there.

**Fix.** A key node gives credit by what it seals. A gateway that sees its work wasted serves those who have just come, until its backlog is empty. [The decision](../readers-who-leave.md) has the options. The same case now serves all 3,749 readers, at capacity.

**Cost.** While readers are leaving, a patient one may wait until the overload ends, or until it asks again. The order is unchanged while they stay.

**Test.** `nodes/gateway/tests/fleet/timeouts.rs`, for one firm, for 600,000, for new values and for payslips; and `a_node_that_lacks_cores_takes_in_less_than_it_seals_however_many_gateways_have_a_backlog`.
