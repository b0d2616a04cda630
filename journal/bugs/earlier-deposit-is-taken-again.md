# earlier-deposit-is-taken-again: a deposit of 0.2.0 was taken again from the firm's next key

**State:** fixed

**Found by.** An independent test of an upgrade.

**How it showed.** After a handover, `fund 50000 --reference wire-1` deposited a second time.

**Cause.** The old code kept that reference only under its sender, and clients asked only about the sitting officers.

**Fix.** They also ask about the firm's creator, and [everyone who has left office](handover-frees-a-deposits-reference.md) since the release. No state names any other officer who left under the old code.

**Cost.** One more read for each.

**Test.** `a_deposit_that_the_first_employer_made…` in `firms/former_keys.rs`, and the end of "a deposit on the page counts once, also for the employer's next key".
