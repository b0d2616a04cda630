# stolen-reader-blocks-its-removal: a stolen reader key could cancel each handover

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** It raced every `setOfficers` with a `cancel`.

**Cause.** `cancel` admitted the reader.

**Fix.** Only the employer and the approver cancel or revoke. See [the decision](../roles-and-holds.md).

**Test.** `Roles.t.sol`.
