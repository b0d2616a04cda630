# payee-learns-gross: a payee learned the pay of a worker who was paid alone

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A latecomer's state tax, divided by the public rate, gave the salary to the cent.

**Cause.** Every funding credited the payees, however few payments it had.

**Fix.** A funding sets each share aside for its payee. It is credited, in one sum, with the next funding that has a run of two or more workers. A firm of one, and a payee that is the employer, wait for nothing. After 35 days anyone can have it credited, with `veilpay token remit`.

**Cost.** A payee may wait 35 days for such a share. If no two workers are paid together in that time, it then learns the figure: only never paying it could prevent that. The sum is not normalized, since that needs a witness from an employer who may be gone, so its limbs show where the two totals' digits carry.

**Payments of zero.** The contract cannot see amounts, so a run of two in which one payment was zero still showed the other. A release now opens payments until it has found two with a withholding, mostly just four. If there are not two, it asks for the funding in two secret parts, of which one waits. It does that for all off-cycle pay, with a waiting part of zero if need be, so the ledger shows no bonus of zero. A public flag would have shown one. Making all off-cycle shares wait would have broken N32. Paydays are in parts only when they must be, since a share that has waited can go only with a sum that is known not to be zero. The benchmark's load does not make those reads.

**What arithmetic leaves.** If only one worker of an itemised run has some line, that payee's total is that line. Waiting would not help where the same worker has it every month. No public rate leads from it to a gross.

**Test.** `Payees.t.sol` and `e2e/clerks/payees.rs`.
