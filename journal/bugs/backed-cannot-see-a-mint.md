# backed-cannot-see-a-mint: the check of a token's backing summed only the model's claims

**State:** fixed

**Found by.** A review of the fault tests.

**Fix.** `backed` also sums the balances, uncollected pay and treasuries as they were opened at the end.

**Test.** The spoiled record `a_token_is_minted`.

A real mint was planted once, too. `collect` was compiled with `funded.add(collected)` in place of the difference, and that code replaced the true one in a copy of the program. In seed 99201, with `--token --no-faults`, one firm and 120 s, `backed` found $459,488.196908 opened against $412,784.27 held. `right` failed as well. The unchanged program kept every check.
