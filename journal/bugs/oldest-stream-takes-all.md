# oldest-stream-takes-all: one stranger's stream kept every later one from being served

**State:** fixed

**Found by.** An independent review of the fix of [stranger-backlog](stranger-backlog.md).

**How it showed.** A review of [stranger-backlog](stranger-backlog.md) saw it in the code. In a test, one stream kept asking about old blocks, and a later stream's one request was not answered.
The same held for credit: beside a stream that replayed requests, a later one never got its first credit. Readers who go through a gateway were not affected by strangers.

**Cause.** All strangers share one budget. Streams drew on it in the order of their age, every 10 ms, and the oldest took all that there was.

**Fix.** A stream that begins to read a block goes to the back of the line. Debts of credit are no longer kept by each stream, but by the budget, which pays them in the order in which they were made.

**Cost.** None measured. Strangers who open many streams still get many turns, and can close others' streams by opening 64.

**Test.** `a_strangers_older_stream_does_not_take_all_reads_of_old_blocks` and `a_strangers_older_stream_does_not_take_all_credit`, in `nodes/keynode/tests/machine`. They are the first cases, and each fails without the fix.
The tests' world now serves streams oldest first, as a real node does. It used to serve them by caller and class. No assertion changed.

**Attack.** An independent review ran the tests, and read the rest: a stream that leaves with debts or during its read, and one that never reads. Nothing broke, and the change to the tests' world weakens no test.
A stranger who keeps reconnecting can still overdraw the strangers' budget, and so slow other strangers, as before the fix. Readers who go through a gateway are not affected.

**Commits.** 755d7cc.
