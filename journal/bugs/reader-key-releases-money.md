# reader-key-releases-money: the firm's reader could pay a held run

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Whoever had the employer's sign-in signature could fund a held run, with neither officer.

**Cause.** A hold was recorded nowhere, and the reader may fund.

**Fix.** `--hold` and the pages send `payHeld`. The contract funds no held run until an officer has called `release`. See [what-a-release-pays](../what-a-release-pays.md).

**Cost.** Releasing a hold takes one more transaction, and on the pages one signature.

**Test.** `only_a_release_or_its_own_file_ends_a_hold_and_either_officer_can_release`, in `apps/cli/tests/e2e/clerks/holds.rs`.
