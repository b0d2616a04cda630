# old-program-erases-a-renewed-firms-names: a program of 0.2.0 could undo a renewal

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** Its `payroll name` erased every earlier secret. The names were then lost, and an old withdrawal was paid again.

**Cause.** It takes the present secret for the only one. The first fix only told clerks to upgrade.

**Fix.** Once any secret is renewed, `profilesOf` refuses the firm's own profile, with which each job of that program begins. Clients then call `ownProfile`. Nothing is renewed under the old code.

**Cost.** From then on every clerk needs the new program. A worker's old one shows no names.

**Test.** `apps/web/test/former-keys.test.ts`.
