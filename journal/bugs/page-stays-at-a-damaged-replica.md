# page-stays-at-a-damaged-replica: a page never left a replica that could not read a block

**State:** fixed

**Found by.** An independent tester of the clients.

**How it showed.** One bit was flipped in an old block of one replica of three. A worker's page that began there showed "An internal error was received." and no payslip, for as long as it was open. The command line went to another replica.

**Cause.** The SDK's `ledgerTransport` took every JSON-RPC error for the ledger's verdict, even one in which the endpoint blames itself, or which comes with HTTP 429 or 5xx.

**Fix.** It moves on after those, as the Rust client does: the codes -32603 and -32002, and those statuses. If a transaction goes on to another endpoint, a refusal there counts as an unknown outcome, as before.

**Cost.** An internal error that every endpoint has is given only once each was asked.

**Test.** In `sdk/test/transport.test.ts`, four more cases of "an endpoint that is … is called once, and then left", and the two tests of an internal error. All six failed before the fix. In the tester's case every page now shows its payslip, also those that begin at the damaged replica.

**Attack.** An independent tester reran the case. All 9 pages showed the payslip, and 3 of them had begun at the damaged replica.
It then made the employer's endpoint answer in seven bad ways: -32603, -32002, and HTTP 429, 500 or 503 with an error, given for each call or once for a whole batch. Each time the page left after one request and reviewed its file, and in the first case it also paid. Nothing was found.

**Commits.** d99765a.
