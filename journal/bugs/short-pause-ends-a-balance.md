# short-pause-ends-a-balance: A pause of eight blocks ends a read of a balance

**State:** fixed

**Found by.** An independent test of the SDK.

**How it showed.** An application that was busy just after reading the final header got viem's "state is kept only from block N on".

**Cause.** The read was repeated only at the same block, whose state was gone.

**Fix.** That of [ledger-blip-ends-a-wait](ledger-blip-ends-a-wait.md), which repeats the whole read, and so takes the newer final block.

**Test.** `a block whose state is gone is left for a newer one` in `sdk/test/endpoint-faults.test.ts`.
