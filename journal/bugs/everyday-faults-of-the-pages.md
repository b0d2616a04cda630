# everyday-faults-of-the-pages: what a clerk, a worker and MetaMask ran into

**State:** fixed, but for the two remarks at the end

**Found by.** Independent reviews of b170554, by hand and with MetaMask's libraries. None gave a wrong amount.

| Fault | Fix |
|---|---|
| An account with no gas was told that the outcome "is not known". Libraries' errors reached the user. | `explain.ts` puts each into words, and an empty account is told where to send gas. |
| A reload signed one out and forgot the firm. | The firm is in the link, and the tab's history keeps the account's address. It counts only on a reload, so [the Back button](back-button-shows-payslip.md) still signs nobody in. Session storage would have. |
| No period, tax year or bonus on a payslip, and printing showed the worker's credit. | A full payslip, whose net is that before repayment. Nothing else of that page prints. Totals and their export name the period. |
| Staff after the 200th could not be seen, nor an address copied. | Search and pages of ten. Any name opens to its address. |
| A dismissal during a run named nobody. | A batch that fails in the wallet or in its block gives no reason, so after any failure the page looks for who has left. |
| An auditor guessed the run. A worker could not see a debt, or tell a tax authority. | Each is shown. |
| Large text overflowed, and states were shown by colour alone. Stopped gateways stayed green. | States are words, and none is shown while no gateway answers. The registrar is listed. |
| Wrong capitals in an address read as an empty box. | The page says that the checksum fails. |
| A host that answers unknown paths with `index.html` broke the pages. | HTML counts as "not found". |
| A provider's limit of 500 blocks broke the list of readers. | After a refusal, searches take 400. Each overlaps the last by 256 against forks, so they cannot be much smaller. |
| The page added the chain before trying to switch, knew only `window.ethereum`, and waited 60 s for a block on any chain. | It switches first, listens for EIP-6963, and waits 60 blocks. |

**Test.** `apps/web/test/everyday.test.ts`, and the last test of `stale.test.ts`. The wallet there uses MetaMask's block tracker, middleware and nonce tracker, and its test failed on a ledger that kept 14 blocks of state. No test runs the extension itself, or a slow chain.

**Left.** The payslip that opens first still lacks its period and bonus: they would take it from nine calls to about 70, until the contract's event has them. And the page still [cannot tell](referenced-advance-drawn-twice.md) next month's advance from a repeat. A worker can now say beforehand that it is new.
