# The SDK's backlog of jobs slows itself

2027-01-08. Fixed.

The audit with seed 94001 failed: 834 reads ran into their time-out of 150 s (`answered`), and `recovers` and `named` failed once each. No answer was wrong.
[Seed 93001](../checks-of-the-second-release.md#why-seed-93001-was-slow) had shown the same slow acts, which we put down to a busy machine. Other tests and a build ran beside this one too, but it stayed slow when they had ended.

A profile of the running audit showed the cause. `JobQueue` searched all waiting jobs for each one that it gave out, and again for each read that ended. That took 28% of a thread that was already full, and a job needs a turn of that thread.
So a backlog made itself longer, as it would in any program that reads in bulk through `workerEngine`.

| Change | Gain |
|---|---|
| The queue keeps linked lines, and each action knows its own jobs | Draining 30,000 reads took 346 s of processor time, and now under 1. `job-queue.test.ts` holds that. |
| The answers that come together are opened by one job | Up to 13 turns become one. Not timed alone. |

With both, the same seed and a new one, 94007, kept all 15 checks. Their longest waits were still 85 and 50 s, and the audit's thread is still 72 to 100% busy. Hashing each answer is still done on the caller's thread.
