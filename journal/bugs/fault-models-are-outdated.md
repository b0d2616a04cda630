# fault-models-are-outdated: payroll under faults expected bugs that had been fixed

**State:** fixed

**Found by.** Its own runs 98102 and 98104.

**Fix.** The models follow today's manual. [All eight plays](../checks-of-the-last-fixes.md) have passed since.

An independent review found that the model excused any refused `pay` while a hold had stopped a run, although it checked only runs that still have payments. Both now use one set of such runs, and a `pay` that is done has no excuse. Run 4101, without faults, kept every check with that.
