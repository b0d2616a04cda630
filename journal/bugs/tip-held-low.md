# tip-held-low: on a ledger that wanted a tip above 10 gwei, no transaction ever landed

**State:** fixed

**Found by.** An independent review of the fix of [uncapped-tip](uncapped-tip.md).

**How it showed.** An independent review of the fix of [uncapped-tip](uncapped-tip.md) put an endpoint before the ledger that suggests a tip of 30 gwei, and leaves out transactions that offer less. Nothing landed in 1,800 blocks, although the sender's cap was 200 gwei.
By the code, the log said nothing either, since the sender did not think that it had to raise its fees. A congested public ledger would have stopped payday in this way.

**Cause.** That fix followed a suggested tip only up to a twentieth of the cap, however long a transaction had waited.

**Fix.** Once an account has stood still for 60 blocks, that limit doubles, and again with each later alert, for all its waiting transactions. The cap still bounds the fees, and a transaction that waits at the cap says so in the log.

**Cost.** A stranger who can both set the suggestion and keep a transaction out for some 300 blocks can now make it pay the whole cap. A ledger that wants 30 gwei still makes each new transaction wait about 125 blocks, unless the cap is raised.

**Test.** `transactions_land_on_a_ledger_that_really_wants_a_high_tip_below_the_cap`, in `crates/chain/tests/ledgers/recovering.rs`. It is the first case, and fails without the fix.
`no_market_and_no_number_of_raises_takes_fees_above_the_cap` now doubles the limit too, and asserts what it did.

**Attack.** An independent review tried every whole base fee and tip that fit under the cap together, on the sender's rules for fees, and broke the fix. Each raise must lift the whole offer by an eighth, so the offer reached the cap before the tip was high enough, and could never be replaced.
With a base fee of 23 gwei, a tip of 114 was never offered. By arithmetic, neither was the first case's 30 once the base fee was 70, which is just when a ledger wants such tips.
An offer that leaves no room for another now offers the cap and the whole suggested tip. `a_transaction_comes_to_offer_any_tip_that_fits_under_the_cap_beside_the_base_fee` fails without that.
The price is that, at a base fee of 84 gwei or more, a stranger who sets the suggestion can make a new transaction pay the cap, which is at most 2.4 times that fee. Below it, `uncapped-tip` stays fixed, and another test in `fees.rs` holds both.
A tip that rises after the last offer still leaves the transaction waiting, and the log then says to raise the cap.
A second independent review read that repair together with the ledger's bids and [unaffordable-tip](unaffordable-tip.md), and ran the sender's tests. It held: no offer passes the cap, and each replacement raises both fees, as the ledger demands.
What broke is in that other entry. The SDK has no such sender. It leaves the fees of its two transactions to the caller's wallet, so it has neither the cap nor the raises.
By reading, the reference ledger's [suggestion](many-accounts.md) of at most 1 gwei is below the limit, so the two fixes do not meet. The changed test is as strict as before.

**Commits.** 5fa473b, 5e3bbcf.
