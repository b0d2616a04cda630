# payee-learns-gross: a payee learned the pay of a worker who was paid alone

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A latecomer's state tax, divided by the public rate, gave the salary to the cent.

**Cause.** Every funding credited the payees, however few payments it had.

**Fix.** A funding sets each share aside for its payee. It is credited, in one sum, with the next funding that has a run of two or more workers. A firm of one, and a payee that is the employer, wait for nothing. After 35 days anyone can have it credited, with `veilpay token remit`.

**Cost.** A payee may wait 35 days for such a share. If no two workers are paid together in that time, it then learns the figure: only never paying it could prevent that. The sum is not normalized, since that needs a witness from an employer who may be gone, so its limbs show where the two totals' digits carry.

**Lines of zero.** The contract cannot see amounts, so a run of two still showed a line that only one of them had. A first attempt counted workers with any withholding, which missed an itemised run in which they have different lines. A release now counts for each line, over all due runs, and one worker in two runs counts once. It opens payments until it finds one with that line, and compares that with the run's total, so four are mostly enough.

A payday names the lines that wait, in public. That shows that one worker has the line, and no amount. Hiding it too would need a pool with its own deadline for every funding. Off-cycle pay is always funded in two secret parts, of which one waits, so the ledger shows no bonus of zero. The benchmark's load makes none of these reads.

**Test.** `Payees.t.sol`, `e2e/clerks/payees.rs`, and the unit tests of `employer/payees.rs`.
