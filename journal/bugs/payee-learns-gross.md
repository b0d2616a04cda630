# payee-learns-gross: a payee learned the pay of a worker who was paid alone

**State:** partly fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A latecomer's state tax, divided by the public rate, gave the salary to the cent.

**Cause.** Every funding credited the payees, however few payments it had.

**Fix.** A funding sets each share aside for its payee. It is credited, in one sum, with the next funding that has a run of two or more workers. A firm of one, and a payee that is the employer, wait for nothing. After 35 days anyone can have it credited, with `veilpay token remit`.

**Cost.** A payee may wait 35 days for such a share. If no two workers are paid together in that time, it then learns the figure: only never paying it could prevent that. The sum is not normalized, since that needs a witness from an employer who may be gone, so its limbs show where the two totals' digits carry.

**Still open.** The contract cannot see amounts. So a run of two in which one payment, or its line for that payee, is zero counts as a run of several, and shows the other.

**Test.** `Payees.t.sol`.
