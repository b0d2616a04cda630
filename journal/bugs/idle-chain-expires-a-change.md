# idle-chain-expires-a-change: the first change on an idle chain was refused as expired

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** After two hours without a block, `payroll salary` exited 4.

**Cause.** The fix of [slow-clock-refuses-every-change](slow-clock-refuses-every-change.md) counted an expiry from the newest block.

**Fix.** All three clients take the pending block's time if that is later. The device's clock would do too, but one that is fast would sign for more than the promised hour.

**Cost.** One more call, beside the other.

**Test.** "neither client dates a signature from the newest block of an idle chain", in `sdk/test/both-clients.test.ts`.
