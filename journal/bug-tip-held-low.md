# tip-held-low: on a ledger that wanted a tip above 10 gwei, no transaction ever landed

**State:** fixed

**How it showed.** An independent review of the fix of [uncapped-tip](bug-uncapped-tip.md) put an endpoint before the ledger that suggests a tip of 30 gwei, and leaves out transactions that offer less. Nothing landed in 1,800 blocks, although the sender's cap was 200 gwei.
By the code, the log said nothing either, since the sender did not think that it had to raise its fees. A congested public ledger would have stopped payday in this way.

**Cause.** That fix followed a suggested tip only up to a twentieth of the cap, however long a transaction had waited.

**Fix.** Once an account has stood still for 60 blocks, that limit doubles, and again with each later alert, for all its waiting transactions. The cap still bounds the fees, and a transaction that waits at the cap says so in the log.

**Cost.** A stranger who can both set the suggestion and keep a transaction out for some 300 blocks can now make it pay the whole cap. A ledger that wants 30 gwei still makes each new transaction wait about 125 blocks, unless the cap is raised.

**Test.** `transactions_land_on_a_ledger_that_really_wants_a_high_tip_below_the_cap`, in `crates/chain/tests/ledgers/recovering.rs`. It is the first case, and fails without the fix.
`no_market_and_no_number_of_raises_takes_fees_above_the_cap` now doubles the limit too, and asserts what it did.

**Attack.** Not yet attacked.
