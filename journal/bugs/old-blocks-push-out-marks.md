# old-blocks-push-out-marks: a bad gateway made a key node forget new payslips

**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** [The journal](../a-quarter-of-payday.md) admitted it. In a test, a bad gateway asked about old blocks and replayed old reads. The key node then no longer knew a payslip's grant or mark, though its block was the newest, and did not begin on it before finality.
One that has lost only its mark is served as covered. That breaks the promise that nothing takes a payslip's place (R18).

**Cause.** One cache held what new blocks said, and what callers had the node look up in old ones. Each old block pushed out as much as it held.

**Fix.** What callers have had looked up is kept in a second cache. Only new blocks add to the first.

**Cost.** A second cache of `grants` entries, which takes memory only as it fills. It was not measured.
A bad gateway can still empty the second one. A node that has restarted then reads an older payslip's block again, from the honest gateway's own budget, and the payslip keeps its class.

**Test.** `old_blocks_and_grants_that_a_bad_gateway_has_looked_up_push_out_nothing_of_a_new_payslip`, in `nodes/keynode/tests/machine/payslips.rs`. It is the first case, and fails without the fix.

**Attack.** An independent review only read it. The second cache has the same bound as the first, is in [the table of bounds](../../docs/key-nodes.md#bounds), and learns only what is final, so a reorganization leaves nothing in it.
A want is judged in the same step in which its block is learned, so emptying that cache cannot come between. Grants that are split between the two caches are asked of the ledger, which costs time.
Replays still refresh old entries of the first cache. To push out a new payslip they would have to touch all 262,144 before its block is final, after which the block is read again. Nothing broke.

**Commits.** 755d7cc.
