# spare-empties-a-key-in-use: a spare could empty a former key that was in use again

**State:** fixed

**Found by.** An independent test of the fix of [recovery-leaves-tokens](recovery-leaves-tokens.md), which had caused it.

**How it showed.** After a recovery in a firm without a token, or under 0.2.0, the old key deposited $9,000 and spent $1,000. The spare's repeat took the rest.

**Cause.** A key counted as in use again only after a handover of its tokens, and these recoveries had made none.

**Fix.** The token notes when each key last took money in, and the firm when a key stopped being its party's. Nothing is fetched from a key that was active after that. This replaces the three states of a key. Taking money in writes one more slot.

**Test.** `test_aKeyThatWasRecoveredUnderEarlierCode…` in `Release.t.sol`.

