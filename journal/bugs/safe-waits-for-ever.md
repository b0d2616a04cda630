# safe-waits-for-ever: no transaction of a Safe was ever seen to land

**State:** fixed

**Found by.** The first test with a Safe's own contracts and provider.

**How it showed.** A Safe could not create a firm on the page. It sent gas to its reader, and the page went on waiting for that.

**Cause.** A Safe answers `eth_sendTransaction` with a hash of its own, since its owners have yet to sign. We looked for that hash on the ledger. Our stand-in for a contract wallet gave the ledger's.

**Fix.** If the ledger does not know a hash and the account is a contract, `waitForReceipt` asks the wallet which transaction it became, and takes that one's receipt from the ledger. A Safe's transaction succeeds even if its call fails, so its event of failure counts as a revert.

**Cost.** One more call at each poll, while the ledger does not know a transaction. Owners who take over three minutes still leave the outcome unknown, and the job is repeated. The reader's key follows from the signature, so another set of owners counts as a new signer.

**Test.** `apps/web/test/multisig.test.ts`.
