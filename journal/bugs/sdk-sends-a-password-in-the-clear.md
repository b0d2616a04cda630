# sdk-sends-a-password-in-the-clear: the SDK sent a ledger's password over plain HTTP

**State:** fixed

**Found by.** An independent test of the SDK, as a lead.

**How it showed.** `ledgerTransport` took such a URL, which the Rust client refuses.

**Cause.** It had no check.

**Fix.** It has the same one, and throws `InvalidNetworkError`.

**Cost.** Such a program needs TLS, or `VEILPAY_TRUSTED_NETWORK=1`.

**Test.** "no ledger's password leaves this machine without TLS", in `sdk/test/token-guards.test.ts`.
