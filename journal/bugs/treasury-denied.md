# treasury-denied: an employer was told that it may not read its own treasury and totals

**State:** fixed

**Found by.** Independent reviews of b897c52, which looked at the command line under faults; at the gateways and read clients; and at payroll and the contracts.

**How it showed.** `payroll treasury` and `payroll totals` exited 4 while the operators were down, while a stranger made 800 look-ups a second at the gateways, and when a reorganization dropped a deposit during the read. The SDK and the employer's page did the same.

**Cause.** A pay grants the treasury only within a list. The clients asked gateways for the block of that list, and took a look-up that failed for proof that there is none. And a handle that a reorganization had replaced was not read again.

**Fix.** The payroll clients name the list, from the run's record on the ledger, and ask no gateway.
The libraries take a gateway's word only as a hint. If it leads to no list, they search the ledger's history backwards, and halve a range that is refused. They say `Denied` only when all of it has been searched. That also finds a grant that was made long after its value.
A search that fails is repeated until the deadline, and then is a delay: `StillSearching` in Rust, and the stage `searching` in TypeScript.
A reader's own figures (treasury, totals, debt, payslip and headroom) are read again whenever they are denied, and end in a delay. The pages say that the figure changed, and to open it again.

**Cost.** A true denial of a request that names no lists now searches the whole ledger, 2,000 blocks in a call. A call took 11 ms for empty blocks on loopback. At that rate and one block a second, a denial takes 3 s on a ledger of one week, and after eight months it ends as a delay of two minutes. Full blocks and a distant ledger bring that day closer. An application avoids it by naming its lists, or none. Reading the treasury takes three more calls to the ledger, and an outsider is refused totals twice before it is told.

**Test.** `an_employer_is_not_denied_its_treasury_…` (two tests), `an_employer_is_not_denied_its_own_treasury_while_no_operator_answers`, `the_treasury_opens_without_a_search_and_is_read_again_if_a_reorganization_replaces_it`, `a_list_that_no_gateway_points_to_is_found_on_the_ledger_and_a_search_that_fails_is_a_delay`, and the first test of `sdk/test/false-denial.test.ts`, which also got a lying gateway and a ledger that refuses searches. The first cases were run again, with a stranger, an outage and a reorganization: none was denied. No test has a reorganization under a page.

**Attack.** An independent review found no false denial, but stopped the search on a real network. A stranger put 8,000 grants to the employer into one block, for 384 million gas. That is more than the 10 MiB that viem reads, so the SDK never again came to a true denial. And once one gateway pointed to that block, the employer's own treasury did not open either, although the other gateway pointed to the right one.
In both clients, a failed look at the newest blocks or at a gateway's hint ended the whole search. Now it ends nothing, and `ledgerTransport` reads up to 512 MiB, as the Rust client does. Run again, the treasury opened in 3.5 s and the denial came in 1.8 s.
The two tests of the search each got a case that fails without this, and "a reply is taken beyond viem's bound…" is new. In the SDK's test, the ledger that refuses searches no longer spares the newest blocks.
A second independent review finds the changed test stricter than before, and held what that repair left against the promises:

- A true denial that ends as a time-out on a long ledger breaks none. It is the delay of C5, it ends in time as C6 asks, and no reader is served or denied wrongly. It stays a cost.
- With viem's plain `http`, one stuffed block broke C10, since it also hid a grant in that very block. That is [stuffed-block-hides-a-grant](stuffed-block-hides-a-grant.md), which is fixed.

A stranger's logs can still slow a search. With a transport that keeps viem's bound, such a block still makes a delay of a true denial, and of an older grant to which no gateway points. Neither is promised to end otherwise.

**Commits.** 2ec2c65, c731e46.
