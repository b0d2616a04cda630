# fault-models-are-outdated: payroll under faults expected bugs that had been fixed

**State:** partly fixed

**Found by.** Its own runs 98102 and 98104.

**Fix.** The models follow today's manual. [The runs since](../checks-of-the-later-fixes.md#payroll-under-faults) cover two of the eight plays, and the model of a move was changed after its last run.

An independent review found that the model excused any refused `pay` while a hold had stopped a run, although it checked only runs that still have payments. Both now use one set of such runs, and a `pay` that is done has no excuse. Run 4101, without faults, kept every check with that.
