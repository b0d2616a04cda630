# forgotten-want: a late answer to a cancelled direct want was called a leak

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the benchmark's checker.

**How it showed.** A granted request that was answered 62 s after its cancellation was reported as leaked. One run on an overloaded machine reported 2,440 of these.

**Cause.** The front forgot a cancelled want after 30 to 60 s, and then judged its answer as one for a request on the ledger. A key node can hold a queued answer for any time.

**Fix.** The time limit is gone. The front counts the wants of each request, and forgets the request when each want has had an answer or a refusal, or when the stream ends. An answer to an unknown id is still judged by the ledger alone. This is stricter than before in one way: a direct want that has had its outcome excuses nothing afterwards.

**Cost.** A want that is cancelled or repeated before its outcome stays in the front's memory until its stream ends. Others are freed sooner than before. Neither was measured.

**Test.** `a_late_answer_to_a_cancelled_direct_want_is_a_leak_only_without_a_grant` is the first case, and passed in its given form, in 62 s of real time. Also `a_direct_want_excuses_one_outcome_and_no_answer_to_a_bare_id`. Replaced tests: the first case now waits a day on tokio's simulated clock. It would not notice a limit that read the system's clock, and the code now reads none.

**Attack.** An independent review read the fix, and ran its tests. A want that is kept for longer excuses nothing by itself, since the answer must still have its reader's signature and a final permanent grant. The replaced test makes the same three cases with a longer wait, and still demands the leak without a grant. It allows `late_stamp`, which the given form could not see. It is as strict.

**Commits.** c3e9ba8.
