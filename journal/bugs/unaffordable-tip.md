# unaffordable-tip: a stranger who raised the suggested tip stopped accounts that had little money
**State:** fixed

**Found by.** An independent review of the fix of [many-accounts](many-accounts.md).

**How it showed.** A review of [many-accounts](many-accounts.md) gave a sender a suggestion of 1 gwei. Its account could pay the base fee thousands of times over, and it refused to send for lack of funds.
By reading, one crowded block and one high bid lift the bundled ledger's suggestion that far, for almost nothing. A full pay batch then needs 0.12 ether, where it needed under a millionth.

**Cause.** The sender checked its balance against the suggested tip, though most of each block needs no tip.

**Fix.** If the balance does not cover the suggested tip, the transaction is sent without one. Dearer versions are still offered later, and the ledger takes the dearest that the account can afford.

**Cost.** Such a transaction has only its turn, so a crowd can delay it.
Browser wallets choose their own fees.

**Test.** `recovering::an_account_that_cannot_afford_the_suggested_tip_sends_without_it`, in `crates/chain`, which is the first case. It failed without the fix.

**Attack.** An independent review found four other ways in which the tip stopped such an account. Each has a test on a real ledger that failed before its repair.

- **An account that could afford the tip once had its later transactions cancelled,** though it could pay their base fee. By reading, a pay run then said truly that it had stopped, and that some workers may be done. But a stranger had stopped it.
  When the ledger refuses every version of an account's next transaction, the sender now adds one without a tip. Each such transaction takes a few blocks more. Test: `an_account_that_can_afford_the_tip_only_once_sends_the_rest_without_it`.
- **A cancellation carried the tip too,** so it was refused, and the account stood still with no outcome. Test: `a_tip_that_the_account_cannot_afford_holds_up_no_cancellation`.
- **So did the transaction that fills a gap in the nonces.** Both are now sent again without a tip. Test: `a_tip_that_the_account_cannot_afford_leaves_no_gap_unfilled`.
- **The SDK's `deployApp` and `sponsorApp` failed for lack of funds.** They now try once more without a tip. Each has a test in `sdk/test/receipts.test.ts`. That of `deployApp` failed when it was made to ignore the lower tip.

On a ledger that really wants the tip, a transaction without one waited in silence. The log now says that its higher fees are refused, which has no test.

A second independent review attacked those repairs. By reading, no transaction can land twice or be reported refused and still land: every version and cancellation has the same nonce and is watched for before it is sent,
and only a final block gives the verdict. A filler without a tip offers no more than the one before it, so it outbids nothing that the first would not have. The SDK repeats only after a refusal for lack of funds, and only calls that are safe to repeat.
The sender's tests of this bug passed three times side by side on one core of a busy machine. One thing broke:

- **A transaction without a tip did not follow the base fee,** since every raise carried the tip again. Once the base fee had passed its offer, anvil had it cancelled for lack of funds, though the account could pay the new fee.
  Behind an endpoint that keeps such a transaction waiting, it never landed. The bundled ledger's base fee is fixed, so it was not affected. The sender now also raises the offer that has no tip, which a ledger that holds the old one gets within 64 blocks.
  Tests, both of which failed before: `an_account_that_cannot_afford_the_tip_still_follows_a_base_fee_that_rises` and `an_account_that_cannot_afford_the_tip_replaces_what_a_ledger_holds_below_the_base_fee`.
  A third review did not break that repair. It ran both tests, and three variants that were not kept: three waiting transactions on each kind of ledger, and two rises on one that holds them. All landed once and in order.
  By reading, versions cannot pile up at a steady base fee, and a cancellation is not put off for ever. The account still needs the money for twice the new base fee, as it does to send at all.

That repair also moved the mining loop of the older test `fees_follow_a_base_fee_that_rises_and_an_earlier_process_that_paid_too_little_holds_up_nothing` into the function `final_notes_at`.
Another independent review read that change, and found the test as strict: its base fee, its 30 ms between blocks, its wait for finality and its assertion are the same. That review did not run it.

**Commits.** f64144f, 5b815d6, 035c7c8.
