# stale-figures: a replica said that it was stale, and the client showed its old treasury and payslip as the present ones

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** One replica was cut off, and run 2 became final on the others. A new client of that replica showed run 1 as the latest payslip, and a treasury of $94.93 for $69.93.

**Cause.** The Rust client moved on after a reply with the header `ledger-stale`, but still used that reply.

**Fix.** One place, `Rpc::post`, decides whether a reply can be used. A marked reply is used only if the call named its block by hash, since that answer is true for ever.
Any other read goes to the next replica, and round all of them until the call's time-out, so an election is only a delay. Followers still take their tips from a marked reply, which can only make them late.
The fault tests' balancer goes on dropping the header. It stands for a ledger that has no such mark, on which nodes must be safe too, and passing the header on would make those tests easier.

In TypeScript, `ledgerTransport` did the same, and with one URL ignored the header. It now reads nothing from a marked reply, not even for a block that is named. It asks the other endpoints, asks the stale one again every half second, and after 10 s throws `StaleLedgerError`.
Only the reply to a transaction is taken with the mark. A page shows the error above whatever it had read before.

**Cost.** While no replica is in touch with a leader, a command that reads the newest state waits 15 s and fails, where it used to show the last state that one replica knew. A node that starts then waits for the ledger.
A backend that is stale and does not say so still cannot be noticed from one reply. That includes the 1.5 s before a replica marks its replies, which is shorter than finality at one block a second.

**Test.** `a_stale_reply_never_stands_for_the_present_state_but_does_for_a_block_that_is_named` and `an_election_in_which_every_replica_is_stale_is_only_a_delay` in `crates/chain/tests/ledgers/failing_over.rs` fail without the fix.
The first case, `a_replica_that_says_that_it_is_stale_gets_no_old_figure_shown_as_the_present_one`, passes.
For TypeScript, see the tests of elections and of an endpoint that stays stale in `sdk/test/transport.test.ts`. "a page that reaches only a stale replica says so, and goes on when the others are back" shows that a browser can see the header.
Replaced test: in "an endpoint that is stale is called once, and then left", the stale endpoint now gives another figure than the healthy one.

**Attack.** An independent review read the Rust half, and followed every call that may still take a marked reply: followers' tips, calls that name a block by its hash, transactions, and the test rigs.
None of them shows the present state. It ran the tests in `failing_over.rs`, which pass. It made no new attack on real replicas.
For TypeScript, an independent review read `ledgerTransport` and ran its tests, also in a browser. It found no way to read from a marked reply, and the changed test is stricter than before.

**Commits.** 1d707b5, 7707dae.
