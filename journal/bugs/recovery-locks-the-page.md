# recovery-locks-the-page: a spare could move no tokens on the page

**State:** fixed

**Found by.** An independent test of the fix of [recovery-repeats-a-send](recovery-repeats-a-send.md), which had caused it.

**How it showed.** Every withdrawal was refused, as a reference of the earlier key.

**Cause.** The page numbers its references, and began at 1 for each key.

**Fix.** It goes on from the former keys' numbers.

**Test.** "a spare that is lost in turn…" in `where-money-goes.test.ts`.
