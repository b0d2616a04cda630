# dismissal-shows-advances: an employer can read a worker's advances for a ten-thousandth of their sum

**State:** open

**How it showed.** The threat model said that reading a debt by a dismissal costs the whole of it. In an independent review Ann drew $612.34. The employer proved that a pay covers 99.99% of her limit, paid her, dismissed her, closed the debt and hired her again. It lost six cents, and the debt that it read was exactly a ten-thousandth of her advances. A rise of the rates by a basis point, sent without proofs, leaves as little. The worker sees the instalment and the dismissal.

**Cause.** An instalment is a public share of all that was drawn, since the cipher cannot compare. What is left is therefore a public share too, and the employer chooses it.

**Fix.** None has been tried. A debt that a pay does not cover is repaid in instalments (Y15). A dismissal charges what is left to the treasury (Y16), which the employer can open (Y11). So the employer can always pay down to the last instalment, and read that. Whole percents would only raise the price to one percent. Never hiring such a worker again would refuse honest employers, and hide nothing.

**Cost.** None.

**Test.** `test_aDismissalShowsNothingOfWhatPaysHaveRepaid` in `Debts.t.sol`, which is expected to fail.

**Attack.** This entry first said that no fix can keep Y11, Y15 and Y16. A second review checked that by reasoning alone, and it does not stand. Those promises make the employer read what is left. They do not make what is left a public share of the sum. Two fixes are left to try:

- **Secret parts.** The worker can compare, as it already does for a draw. With each draw it would split its debt into a fixed number of secret parts, and prove that they add up and that none is above an equal share of the limit. A pay repays as many whole parts as it is proved to cover. A dismissal then shows only the parts that are left, which the worker chose at random. A debt near the limit leaves little to choose, and a pay that covers less than one part repays nothing. Each part costs a draw more inputs.
- **Instalments held back.** They would count only once the last is paid, and a dismissal before that would return them to the worker's balance and charge the whole debt. That hides nothing, but reading a debt costs all of it again. It also raises an honest employer's loss.

Payroll's code has almost no room for either. The test only asks that what is left differs from one number, which whole percents would satisfy, so a fix needs a stricter one.
