# payslip-redirects-an-advance: opening a payslip could redirect another signer's advance

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A wallet's second signer opened a payslip between the first one's request and its settlement, and got the $300.

**Cause.** The recipient was read at the settlement, and opening a payslip names a new reader.

**Fix.** A new reader voids the requests that are open.

**Test.** `test_aNewReaderGetsNoAdvance…` in `Recovery.t.sol`.
