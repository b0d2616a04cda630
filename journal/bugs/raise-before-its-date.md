# raise-before-its-date: a raise dated April was paid in March

**State:** fixed

**Found by.** A model that ran 21 firms as a payroll bureau would.

**Cause.** `Effective Date` was not read, and no word list knew it, so it got a Note.

**Fix.** [An unread column stops the file](../unread-columns.md).

**Test.** `payroll-rules/tests/clerks/columns.rs`.
