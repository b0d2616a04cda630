# shared-nats: two operators on one NATS server voted on each other's results
**State:** fixed

**Found by.** An independent review of b897c52, which looked at remote workers, checkpoints and lying peers, suspected it from the code.

**How it showed.** Two real operators were given the same server. One signed votes on all 80 operations after paying 4 s of the 16 s of pad that it owed, against B21. Their two votes were then one computation, so a wrong operand at one would have been a wrong vote from both. No wrong vote was staged.

**Cause.** Workers publish every report on one subject. A report of an unknown epoch was taken for a late one of this operator's previous process.

**Fix.** An epoch now names its owner: a hash of the operator's address, the chain, the executor and the network's key. Reports of another owner are dropped. Whoever can log in to the server can still forge a report, as the threat model says.

**Cost.** The messages between an operator and its workers changed, and are 32 bytes longer. Upgrade both together.

**Test.** `operators_that_share_a_server_do_not_vote_on_each_others_results` is the first case, on real processes. It failed before the fix and passes with it.

**Attack.** An independent review read for another way to a foreign result, and found none: equal job ids, an earlier process, partial sums, and one identity on two networks. Heartbeats are still shared, so operators overbook a worker, which costs retries. The changes to the tests' cluster alter no assertion. This was only read.

**Commits.** cb2bfd8.
