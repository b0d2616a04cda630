# Rehearsing payday

2027-01-08. Runs on many machines between [the first two quarters](lists-and-paths.md#a-quarter-of-payday) and the whole payday. All are emulated.

## The question for a third quarter

Those two missed the limits for statements (91 and 99 s against 82) and old values (5.3 and 11.3 against 2). Since then replies are binary, statements have a stream of their own and go to nine key nodes, and they pass the totals of large firms.

**Does the quarter now hold all its limits on gateways of two cores?** One machine has no wire to fill, and too few cores for the rush. The whole payday costs five times as much, and should not be the first to say.

## The question for a first national payday

Its gateways are expected to miss. But 25,000 firms, 6,000 payments a second and 960 slots have met the ledger and the operators only one at a time, and twenty such operators do not fit on one machine.

**What else gives way at ten times the rate: set-up, inclusion, the operators or the key nodes?**
