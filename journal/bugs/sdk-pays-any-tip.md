# sdk-pays-any-tip: The SDK pays whatever tip the endpoint suggests

**State:** fixed

**Found by.** An independent test of the SDK.

**How it showed.** After a stranger's one transfer with a tip of 20,000 gwei, a local account paid 1.39 ether to withdraw $1.

**Cause.** The SDK left fees to viem. Only the Rust sender and the pages' own had the cap of [uncapped-tip](uncapped-tip.md).

**Fix.** The pages' rule moved into the SDK, and both use it: 200 gwei in all, or `maxFeePerGas`, and a twentieth of that as a tip. Unlike the Rust sender, it does not raise the tip of a transaction that waits.

**Test.** `a tip that a stranger has driven up is not paid` in `sdk/test/endpoint-faults.test.ts`.
