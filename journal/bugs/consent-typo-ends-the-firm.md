# consent-typo-ends-the-firm: one wrong digit in a consent handed a firm to a reader that nobody had

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** `payroll officers` exited 0, and no command reached the treasury again.

**Cause.** The signed consent did not cover the reader.

**Fix.** The employer's consent names its reader.

**Test.** `test_anEmployersConsent…` in `Roles.t.sol`.
