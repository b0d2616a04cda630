# twin-release-is-refused: one of two releases exited 4 although all was paid

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Two `release` commands ran at once.

**Cause.** The second found the treasury changed, and did not look why.

**Fix.** It succeeds if the very books and withdrawal that it saw are paid.

**Cost.** None.

**Test.** `e2e/clerks/second_thoughts.rs`.
