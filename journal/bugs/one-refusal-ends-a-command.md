# one-refusal-ends-a-command: one refused read ended a command that the SDK outlasts

**State:** fixed

**Found by.** The list of an endpoint's faults that both clients now pass, `vectors/endpoint-faults.json`.

**How it showed.** `token deposit` failed at an endpoint that lagged, had pruned a block, limited its rate or was restarting.

**Cause.** The check of the network was not repeated, and only payroll's host repeated a read that an endpoint was too busy for.

**Fix.** That check is repeated like any read of state. A command's `Rpc` repeats a busy endpoint's refusal of any read for 3 s.

**Cost.** A lasting refusal is reported that much later.

**Test.** `sdk/test/both-clients.test.ts`, which also runs the packed SDK beside the oldest and the newest viem.
