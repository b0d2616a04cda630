# backed-cannot-see-a-mint: the check of a token's backing summed only the model's claims

**State:** partly fixed

**Found by.** A review of the fault tests.

**Fix.** `backed` also sums the balances, uncollected pay and treasuries as they were opened at the end.

**Test.** The spoiled record `a_token_is_minted`. No mint has been planted in a contract yet.
