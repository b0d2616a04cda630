# junk-before-salaries: when no peer had the past, one cheap operation put all older junk ahead of every later salary
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the operators.

**How it showed.** An old covered `neg` used the end of a best-effort chain of 20,000 links. After all operators were wiped, a payslip that had nothing to do with it took 501 s, and 12.5 s without the `neg`.

**Cause.** Old blocks are held a page at a time, and a block left the page only when it was complete. That one waited for the junk, so the page stayed full and no later block was read.

**Fix.** A block that would wait for anything but the page's own work is passed: its other operations are computed, the rest are forgotten, and so is the block. When all blocks have been read, those from the first passed one to the last are read again, and completed. The disk's mark stays before the first of them meanwhile.
Letting complete blocks leave the page out of order was not enough, since one `neg` in each block keeps them all incomplete.

**Cost.** While it computes the past again, an operator may read old blocks twice, and looks up each operand once more; neither is measured. Covered work that does use old best-effort work now waits for the end of the first reading, and then, as before, for older junk.

**Test.** `after_all_were_wiped_a_salary_does_not_wait_for_junk_that_it_does_not_use`, the first case, passes. `junk_that_every_old_block_uses_holds_up_no_salary…` lays the trap in each of 200 blocks, with junk that never ends before the payslip. Both fail without the fix. 40,000 random histories and 2,000 fresh seeds of the simulator, from 5,000,000, passed. Of the first 1,500 histories, 264 pass a block.

**Attack.** An independent review ran the engine's tests and random histories, and otherwise only read: a restart between the readings, a handle that several blocks of the page repeat, best-effort work that uses a forgotten operation, and a block without a checkpoint after a passed one. It found no stall and no batch that stays incomplete. An old covered chain, paid for with a quota, still holds the page while it is computed. The tests' shared set-up changed no assertion.

**Commits.** ee67418.
