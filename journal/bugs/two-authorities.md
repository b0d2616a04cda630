# two-authorities: a node with a `ca` in its file did not start if `--ca` or `VEILPAY_CA` was set too
**State:** fixed

**Found by.** Not recorded.

**How it showed.** A network was deployed by hand over TLS, as docs/operating.md describes. With `VEILPAY_CA` exported for `veilpay status`, no node of that shell started again.
Each ended with code 3 and "the trusted authorities were already chosen", although the help offers `--ca` for every command and both named the same file.

**Cause.** The first file fixed the process's authorities for good.

**Fix.** Each file adds to them. They are fixed when the first client is built, as before.

**Cost.** None. A node now also trusts what its command line or environment names, as one without a `ca` always did.

**Test.** In `parties_that_share_only_public_halves_run_a_payday_over_tls`, the only gateway now also gets another authority by `VEILPAY_CA`, and still has to reach the key nodes by its own. Nothing else in that test changed.
It fails without the fix. The first case, with one file named twice, was not played again.

**Attack.** An independent review read both callers of `trust` and the order of its locks, and ran the test. The fix held. The extended test is as strict as before: it lost no assertion, and the second authority signs nothing, so the gateway still depends on its own.
No test holds that a node also trusts the authority from its environment when it has a `ca`.
A `--ca` or `VEILPAY_CA` that named no usable file ended a node with code 1, after which a service manager restarts it for ever. It is now code 3, for every command.
`a_mistake_in_a_nodes_configuration_ends_it_with_code_3` has that case added, and fails without the change.
A second review read that repair, and did not break it. A file that is missing, unreadable, malformed or without a certificate fails in the one call that is given code 3, before any command begins. The added case takes nothing from the test. That review ran nothing.

**Commits.** 13f1564, 70b265a.
