# stuffed-block-hides-a-grant: with viem's plain `http`, a stranger's logs kept a reader from finding its own list

**State:** fixed

**Found by.** An independent review of the fix of [treasury-denied](treasury-denied.md).

**How it showed.** An independent review made the logs of the block that granted the treasury larger than the 10 MiB that viem reads. A stranger can do that with 8,000 grants to the same reader.
An application on viem's `http` that named no lists then timed out on the read, although the grant was recent, or a gateway pointed to it. That breaks C10. The pages use `ledgerTransport`, and were not affected.

**Cause.** The SDK could search nothing smaller than a block, and a search backwards stops at a block that it cannot read.

**Fix.** If the newest blocks cannot be searched together, each is searched alone. If one of those, or a block that a gateway points to, cannot be searched either, its receipts are read one at a time. A stranger cannot add to another's receipt.
A denial still needs the logs of every block. The Rust client reads 512 MiB, and is unchanged.

**Cost.** One call for each transaction of such a block, until the list is found. Unmeasured.

**Test.** The first two cases of "despite a block with too many logs for viem, a grant is found…" in `sdk/test/false-denial.test.ts` time out without the fix, and pass with it. They pad the real ledger's replies to 11 MiB. No real stranger filled a block.

**Attack.** An independent review ran `false-denial.test.ts` again, in which no older test changed, and otherwise only read. It found no false denial: a block whose logs were not read is still searched before any denial, and a receipt counts only for the executor's own logs.
With viem's plain `http`, a grant that is neither recent nor in a block that a gateway points to is still not found behind such a block. That is [stuffed-block-hides-an-old-grant](stuffed-block-hides-an-old-grant.md), which is fixed.

**Commits.** e7f7a77.
