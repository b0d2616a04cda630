# old-periods-over-the-gas-cap: the register of an old period could pass a chain's cap on calls

**State:** fixed

**Found by.** An independent reading of the contracts.

**How it showed.** In a test of the contract, finding a weekly payment of three years before took 1.2 million gas for one worker. Clients ask about 250 at once.

**Cause.** `standingsOf` went back through every later payment.

**Fix.** It bisects the entries of the period's own year, and goes through all only if that misses.

**Cost.** None. That case takes under 100,000 gas.

**Test.** `Standings.t.sol`.
