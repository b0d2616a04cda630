# collect-declares-no-reader: pay that the command line collected into a page's reader did not follow the wallet

**State:** fixed

**Found by.** An independent attack on the fix of [payslip-redirects-a-wallets-pay](payslip-redirects-a-wallets-pay.md), which had caused it.

**How it showed.** A new signer got $0 of $2,800. And with two wallets of one signer from 0.2.0 (`collect-mixes-two-wallets`), `token withdraw` gave one the other's pay.

**Cause.** Only the page declared a reader, so the token knew neither whose it was nor that it was shared.

**Fix.** Both fronts use one function for that. The command line calls it before it collects or draws.

**Cost.** One transaction, once. A shared reader gets new pay until the page replaces it, and `token` commands then ask for `--shared-key`.

**Test.** `e2e/clerks/wallets.rs`.
