# unknown-kind-sends-tokens: `moveTokens` made a transfer for any kind that it did not know

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** `kind: 'withdraw'` sent $400 of tokens to an exchange, and then said that nothing had moved.

**Cause.** Nothing checked `kind`, or that there was a `reference`.

**Fix.** Both are refused before anything is sent.

**Test.** `sdk/test/token-guards.test.ts`.
