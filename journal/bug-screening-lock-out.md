# screening-lock-out: a stranger with free accounts kept out every read that needs screening
**State:** fixed

**How it showed.** One address kept thousands of requests open, each from its own empty account and a little smaller than the victim's. Auditors' reads and old payslips were refused until they timed out.

**Cause.** The queue for screening had a flow for each account, and when it was full the largest flow gave way. That was always the honest request.

**Fix.** Network addresses take turns, and the readers at one address share its turn. The queue refuses nobody, and its bound is gone: each open call is charged to its caller in the server's account of memory.
Two designs lost. Refusing the newcomer whatever its size makes a lottery that the stranger mostly wins. Refusing at the address that holds most turns away an office for one bad desk, against promise R21.

**Cost.** An open call is charged a kilobyte and its body's length more. A reader at the stranger's own address waits behind its backlog, which drains at about 1,600 of the largest requests a second.

**Test.** `a_stranger_with_many_accounts_cannot_keep_a_reader_out_of_screening` is the first case. `addresses_take_turns_at_screening_and_a_reader_at_a_floods_own_address_only_waits` holds the order.
`a_full_gateway_refuses_before_the_signature…` lost its last three lines, which asserted the old refusal. `requests_that_wait_for_screening_are_charged_to_their_caller` holds the bound in their place.
`a_payslip_gets_in_while_strangers…` now has all its strangers waiting, where some were refused.

**Attack.** Not yet attacked.
