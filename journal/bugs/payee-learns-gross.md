# payee-learns-gross: a payee learned the pay of a worker who was paid alone

**State:** partly fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A latecomer's state tax, divided by the public rate, gave the salary to the cent.

**Cause.** Every funding credited the payees, however few payments it had.

**Fix.** A funding sets each share aside for its payee. It is credited, in one sum, with the next funding that has a run of two or more workers. A firm of one, and a payee that is the employer, wait for nothing. After 35 days anyone can have it credited, with `veilpay token remit`.

**Cost.** A payee may wait 35 days for such a share. If no two workers are paid together in that time, it then learns the figure: only never paying it could prevent that. The sum is not normalized, since that needs a witness from an employer who may be gone, so its limbs show where the two totals' digits carry.

**Payments of zero.** The contract cannot see amounts, so a run of two in which one payment was zero still showed the other. A release now opens payments until it has found two with a withholding, mostly just four. If there are not two, it asks for the funding in two secret parts, of which one waits. It does that for all off-cycle pay, with a waiting part of zero if need be, so the ledger shows no bonus of zero. A public flag would have shown one. Making all off-cycle shares wait would have broken N32. Paydays are in parts only when they must be, since a share that has waited can go only with a sum that is known not to be zero. The benchmark's load does not make those reads.

**Still open.** If two workers of an itemised run have withholdings, but only one has some line, that payee gets that line at once. A statutory flat rate then gives the gross. The fix left to try is to count for each line, and let just that line wait: a funding's waiting parts are for each line already. Only the same lone worker in every month is beyond help.

**Test.** `Payees.t.sol` and `e2e/clerks/payees.rs`.
