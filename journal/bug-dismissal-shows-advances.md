# dismissal-shows-advances: an employer can read a worker's advances for a ten-thousandth of their sum

**State:** open

**How it showed.** The threat model said that reading a debt by a dismissal costs the whole of it. In an independent review Ann drew $612.34. The employer proved that a pay covers 99.99% of her limit, paid her, dismissed her, closed the debt and hired her again. It lost six cents, and the debt that it read was exactly a ten-thousandth of her advances. A rise of the rates by a basis point, sent without proofs, leaves as little. The worker sees the instalment and the dismissal.

**Cause.** The cipher cannot compare, so an instalment is a public share of all that was drawn. What is left is therefore a public share too.

**Fix.** None can keep the other promises. A debt that a pay does not cover is repaid in instalments (Y15). A dismissal charges what is left to the treasury (Y16), which the employer can open (Y11). So the employer can always pay down to the last instalment, and read that. Whole percents would only raise the price to one percent. Never hiring such a worker again would refuse honest employers, and hide nothing.

**Cost.** None.

**Test.** `test_aDismissalShowsNothingOfWhatPaysHaveRepaid` in `Debts.t.sol`, which is expected to fail.

**Attack.** There is no fix to attack.
