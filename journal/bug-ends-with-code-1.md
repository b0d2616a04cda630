# ends-with-code-1: a node could end by itself with code 1, where D1 allows only 3 and 7
**State:** partly fixed

**How it showed.** The documents said that an operator ends with code 1 if its store is damaged twice or cannot be read. A test showed it for a store that could not be deleted. Any node also ends with 1 if its port is taken.

**Cause.** operating.md has a service manager restart a node after any code but 3 and 7, and the nodes left every failure that may pass to that manager. D1 asks for more than its source does.

**Fix.** An operator that meets an error of its disk or its machine logs it, waits 5 s, and starts again under the same process id. Code 3 would have been wrong there, since nothing restarts a node after it, and a full disk or a lack of memory may pass.

What remains:

- A node whose port is taken ends with 1. Code 3 would be wrong for the same reason, and waiting would hide the mistake from whoever starts it, as `veilpay up` does.
- A replica ends on a full disk. L15 promises exactly that, so the two promises cannot both hold to the letter.
- The other roles were not changed, and end with 1 on any error that has no code of its own. Restarting after every error was rejected, since the fault tests notice a node's bugs by its ending.

The service manager of operating.md restarts a node in all these cases.

**Cost.** An operator whose disk stays bad no longer shows as a process that ends. It shows by its log, and by not being ready.

**Test.** `an_operator_that_cannot_open_its_store_stays_and_resumes_when_it_can` in `e2e/unreadable_row.rs` is the first case, and fails without the fix. A store that is damaged twice takes the same way, and has no test of its own.
`a_node_whose_port_is_taken_ends_only_with_code_3` in `e2e/local.rs` is expected to fail.

**Attack.** Not yet attacked.
