# codeless-check: the SDK handed on false signatures when it asked a backend from before the deployment

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading, and then in a test. A gateway answered `decryptPublic` with no signatures at all, and the SDK's check of them reached a backend that had stopped before the contracts were deployed. The SDK returned them as the key nodes' word. The value was right, but a contract would have refused the transaction that carried them.

**Cause.** `checkSignatures` returns nothing, and says yes by not reverting. A call to an address without code does the same.

**Fix.** The SDK makes the check in a block that it names by hash, and the same block must answer a call to that contract which returns a value. If it does not, the gateway is asked again later.

The Rust client never had this bug, since it checks the signatures itself (`signatures_that_a_contract_would_refuse_are_not_returned`). Every other call that the clients make was read for the same root. All but one return a value, and fail on an empty answer.
The one is Payroll's `checkCredit`. The page, and the command line before an advance, ask it at a head no lower than a block in which they have read the firm's state, and the contract repeats the check with the request.

**Cost.** Two more calls to the ledger for each public decryption, and one more round trip. Unmeasured.

**Test.** "its false signatures do not pass at a backend from before the deployment" in `sdk/test/network.test.ts`, which is the first case. It fails without the fix.

**Attack.** An independent review saw the test fail without the second call, and attacked the rest by reading. The fix held. Both calls name one hash, so it does not matter which backends answer them, and viem batches no such call into a multicall. An empty answer is not taken for a revert, so no honest gateway is named for it. The check reads only the committee, so any block that has the contract gives the same verdict.

**Commits.** f8a736a.
