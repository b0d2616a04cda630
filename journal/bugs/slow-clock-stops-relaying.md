# slow-clock-stops-relaying: a slow clock kept the SDK from spending through a relayer

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** With the device two hours behind, every signed call had expired.

**Cause.** The expiry came from the device's clock.

**Fix.** It comes from the ledger's newest block.

**Test.** `sdk/test/token-guards.test.ts`.
