# fault-models-are-outdated: payroll under faults expected bugs that had been fixed

**State:** partly fixed

**Found by.** Its own runs 98102 and 98104.

**Fix.** The models follow today's manual. [The runs since](../checks-of-the-later-fixes.md#payroll-under-faults) cover two of the eight plays, and the model of a move was changed after its last run.
