# two-authorities: a node with a `ca` in its file did not start if `--ca` or `VEILPAY_CA` was set too
**State:** fixed

**How it showed.** A network was deployed by hand over TLS, as docs/operating.md describes. With `VEILPAY_CA` exported for `veilpay status`, no node of that shell started again.
Each ended with code 3 and "the trusted authorities were already chosen", although the help offers `--ca` for every command and both named the same file.

**Cause.** The first file fixed the process's authorities for good.

**Fix.** Each file adds to them. They are fixed when the first client is built, as before.

**Cost.** None. A node now also trusts what its command line or environment names, as one without a `ca` always did.

**Test.** In `parties_that_share_only_public_halves_run_a_payday_over_tls`, the only gateway now also gets another authority by `VEILPAY_CA`, and still has to reach the key nodes by its own. Nothing else in that test changed.
It fails without the fix. The first case, with one file named twice, was not played again.

**Attack.** Not yet attacked.
