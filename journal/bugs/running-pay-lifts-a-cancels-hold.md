# running-pay-lifts-a-cancels-hold: a running `pay` lifted the hold of a `cancel` or a late `--hold`

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** `cancel` exited 0, and the `pay` that it overtook then paid for good.

**Cause.** A file may end a hold on its own payments, and the client could not tell such a hold from one that came afterwards.

**Fix.** `hold` and `cancel` mark the run as stopped. A `pay` looks at that mark in the very state whose version it releases, so only `release` pays the run.

**Cost.** After a late `--hold`, the same file without it no longer pays.

**Test.** `e2e/clerks/second_thoughts.rs`.
