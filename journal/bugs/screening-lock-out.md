# screening-lock-out: a stranger with free accounts kept out every read that needs screening
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the gateways and read clients.

**How it showed.** One address kept thousands of requests open, each from its own empty account and a little smaller than the victim's. Auditors' reads and old payslips were refused until they timed out.

**Cause.** The queue for screening had a flow for each account, and when it was full the largest flow gave way. That was always the honest request.

**Fix.** Network addresses take turns, and the readers at one address share its turn. The queue refuses nobody, and its bound is gone: each open call is charged to its caller in the server's account of memory.
Two designs lost. Refusing the newcomer whatever its size makes a lottery that the stranger mostly wins. Refusing at the address that holds most turns away an office for one bad desk, against promise R21.

**Cost.** An open call is charged a kilobyte and its body's length more. A reader at the stranger's own address waits behind its backlog, which drains at about 1,600 of the largest requests a second.

**Test.** `a_stranger_with_many_accounts_cannot_keep_a_reader_out_of_screening` is the first case. `addresses_take_turns_at_screening_and_a_reader_at_a_floods_own_address_only_waits` holds the order.
`a_full_gateway_refuses_before_the_signature…` lost its last three lines, which asserted the old refusal. `requests_that_wait_for_screening_are_charged_to_their_caller…` holds the bound in their place.
`a_payslip_gets_in_while_strangers…` now has all its strangers waiting, where some were refused.

**Attack.** An independent review found one hole. A request that a flooder had brought first went back behind that flood whenever a screening failed, though its reader had come from another address. It now keeps the address to which it moved, and `a_request_that_a_flooder_brought_first_keeps_its_readers_address_when_a_screening_fails` failed before. A second review broke that repair. The request moved only if the flood was already there when its reader came, so a flooder who brought it first and flooded afterwards still had it behind the flood after a failed screening. So did one whose reader came while the ledger was being asked.
A request now remembers every address that brings it before it is admitted, and starts over at the least crowded. `a_request_whose_screening_fails_waits_at_the_least_crowded_address_that_brought_it` failed before. It costs a few dozen bytes for each address and open request, which no caller is charged for. A third review read that last repair and ran the pool's tests of admission, but wrote no attack of its own. It found no regression. By reading, one gap is as it was: an address that brings a request only after its admission is not remembered, so if a reorganization makes that request start over, it waits at the first address until its reader calls again. That is now [late-address](late-address.md).
The first review also tried a body of 26,000 empty lists, which would take far more memory than it is charged, but the parser refuses the 33rd.

The two changed tests lost only assertions of the refusal that was the bug. By reading, a flood at a reader's own address is now bounded by the server alone. If it filled the server, readers at that address were refused with it. That was shown later, and fixed with [same-address-lockout](same-address-lockout.md).

**Commits.** 9d790ca, dbebbcc, 47e5be1.
