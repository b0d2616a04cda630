# former-keys-read-new-notes: a lost key read notes from after the recovery

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** The lost key opened "160 hours at 25.00". A former employer or approver could likewise read every later note and name.

**Cause.** No secret of a profile ever changed.

**Fix.** The contract counts each change of keys, and the next job that writes under a secret renews it first. [The design](../renewing-secrets.md) has the options. A note that was proposed before a recovery, and is sent after it, is still under the old secret.

**Cost.** After a change of officers, the first job takes one more transaction, and the first pay with notes one more for each ten workers. A program of 0.2.0 [can no longer run the firm](old-program-erases-a-renewed-firms-names.md).

**Test.** `apps/web/test/former-keys.test.ts`, which opens the notes without payroll's client, and `a_renewed_secret_opens_every_earlier_note_and_an_earlier_one_no_later_note`.
