# ledger-clock-jump: two seconds of a wrong clock on the ledger stopped every read
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client.

**How it showed.** The ledger's clock was a day fast for 2 s. From then on every request had "expired", and restarting did not help.

**Cause.** A timestamp could rise by any amount, and can never fall.

**Fix.** A node compares its clock with its uptime. When the clock leaps ahead by more than a minute, it logs an error, and blocks keep to the time that has really passed. It follows the clock once the leap has lasted an hour.

A second attempt closed two more cases. Replicas now tell each other the time, at every start and with every heartbeat, and one that is over a minute from the middle of the three goes by that. So one wrong clock
never gets into a block, whether it is wrong from the start or for good. And every node notes its clock and its uptime in the file `clock`, so that it also sees a leap that happened while it was down.

A third attempt gave a lone node a second source. Its key nodes sign their time each second, and it keeps to that if a threshold of them are over a minute behind it. After a gap it waits up to 5 s for them, which such a start costs if they are down.
They can only hold the time back, since on one machine they would leap with it. The test is `key_nodes_keep_a_clock_that_is_wrong_after_a_reboot_out_of_blocks`.

A fourth attempt used the one other clock that there is at a first start. `veilpay deploy` refuses a bundled ledger whose blocks are over a minute ahead of the deployer's clock, so no network is founded on it, and its folder can simply be replaced.
A deployer whose own clock is slow is refused too, and one on the ledger's machine sees nothing. The test is in `a_deployment_that_never_becomes_final_ends_by_its_time_out`.

**Open until then:** a lone node's clock that is wrong at its first start, or, while its key nodes are down or share that clock, when its machine restarts or for over an hour; and the same on two replicas at once. Reads survive (see below). But contracts see that future date, standing still, until it comes.

No fix is possible there without a second source of time. All that such a node can read is the same, byte for byte, as when its clock is right and a day has really passed, or a slow clock has been corrected. So it must seal the same
blocks in both cases, and either they are ahead in the first or behind in the second. Catching up gradually only chooses the second: after every real outage, expired requests and advances would be valid again, and pay runs would bear a past date.
A first start has not even an earlier block to catch up from. Nor can timestamps be taken back, since contracts subtract them. Senders' clocks are no source, since any stranger could then set the date.

A last review looked for a small cure of any one case, by reading, and built none. Each moves the harm to a node whose clock is right:

- **Refusing to start after a long gap, until a person confirms it.** No length tells a wrong clock from an outage. A short one keeps the ledger down after every power cut, and a long one lets the day's leap of the first case through.
- **Never believing a leap, however long it lasts.** A machine that starts with a slow clock and is then corrected would keep a past date, and accept expired requests, until a person came. Its next restart would believe the leap anyway.
- **Waiting until the kernel says that its clock is synchronized.** That is a second source, but only where a time service sets the flag. Elsewhere the ledger would never start, and a time server that is wrong sets it too.
  Whoever runs the machine knows if it has such a service, so [ledger.md](../../docs/ledger.md) says how to have the service manager wait for it.

**Cost.** A true correction of over a minute reaches the blocks an hour late, unless the file `clock` is deleted while the node is stopped. Two wrong clocks now outvote a leader whose own is right.
The status call and the reply to an append have changed, so all three replicas must be upgraded together.

**Test.** `clocks::blocks_do_not_follow_a_clock_that_leaps_ahead_for_a_while` and `clock::tests::a_leap_is_followed_only_once_it_has_lasted`. The first case was run again once, and the payslip opened.
For the second attempt, `clocks::blocks_do_not_follow_a_replica_that_starts_with_a_wrong_clock_and_then_leads` and `blocks_do_not_follow_a_clock_that_leapt_while_a_lone_node_was_down`, which both failed without it,
and `clock::tests::one_wrong_clock_of_three_is_outvoted_whichever_it_is` and `a_note_that_is_damaged_or_from_another_boot_is_not_believed`.
Expected to fail: `clocks::blocks_do_not_follow_a_clock_that_is_wrong_when_the_node_starts`, which is a lone node's first start.

**Attack.** An independent review set the clock a day **back** for a second. The fix took its correction for a leap, and timestamps stood still from then on, as they would have for an hour.
A second leap was also believed as soon as the first had lasted. Each leap is now doubted by itself, in either direction: `clock::tests::a_clock_that_falls_back_and_is_put_right_is_followed_at_once`
and `a_second_leap_is_not_believed_because_the_first_has_lasted`.

It also added the other half of the fix. When the ledger confirms that a request has expired, and the client's own clock says that it has not, the client signs it again, dated by the ledger.
That costs a second signature for each read while the ledger is ahead. The tests are the Rust client's `a_ledger_whose_clock_was_once_far_ahead_stops_no_read`, and the SDK's
"a ledger whose time is a day ahead of the reader’s stops no read", on a real network.

A second independent review read both repairs, ran the tests in `clocks.rs`, and broke neither. It followed a clock that is wrong at the start and then put right, leaps in both directions, and a leap during a doubt.
A client signs again only after the ledger itself has confirmed the expiry, and only until its time-out, so a gateway cannot make it sign. The changed tests have the same assertions as before.
One cost remains: a request that was dated by a ledger which lies about the time stays valid for that long.

A third independent review read the second attempt, ran the tests in `clocks.rs`, and did not break it. A follower's readings of the others may be old, but a leader has a fresh one before its first block, so it takes two wrong clocks to move the middle.
The argument that no fix is possible holds for a node that must start unaided. One cost was missing: the note does not say for how long a leap has been doubted, so each restart began that hour again. It now does: `a_restart_does_not_begin_the_hour_of_doubt_anew`.

**Commits.** b4c8cdf, f7155ed, 32d3232, 7132f87.

**Closed by [witnesses](../witnesses.md#the-clock).** They are the second source. Blocks bear the middle one of their three clocks, and never the producer's. The replicas' vote and the key nodes' limit are gone, and the doubt about a leap has moved into the witness.
`blocks_do_not_follow_a_clock_that_is_wrong_when_the_node_starts` now passes, and so does `blocks_do_not_follow_replicas_whose_clocks_are_all_wrong_from_their_start`.
Two witnesses that both start with a clock that is ahead still date blocks ahead, and so does the one of `veilpay up`. The argument above shows that nothing can tell that from the truth.
