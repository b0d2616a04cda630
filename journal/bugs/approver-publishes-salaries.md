# approver-publishes-salaries: the second approver could make any salary public

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** With a false witness to `claimCover` or `requestFunding`, the approver alone published a salary and the treasury.

**Cause.** One modifier admitted employer, approver and reader alike.

**Fix.** Each call names its roles. Only the employer and the reader give witnesses. See [the decision](../roles-and-holds.md).

**Test.** `Roles.t.sol` tries every cell of the table, directly and relayed.
