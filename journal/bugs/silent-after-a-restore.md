# silent-after-a-restore: when the ledger had gone back, `veilpay status` passed, nodes waited in silence, and the registrar never halted

**State:** fixed

**Found by.** An independent tester of the operator's tools, on 6c8b07e.

**How it showed.** A lone ledger was restored from a log that was 250 blocks old, and the nodes kept their folders. No figure was wrong, but:

1. The registrar logged its alarm, stayed ready, and gave no quota ever again.
2. `status` exited 0 for 30 s, while no new payslip opened.
3. No node alarmed or logged a word until the chain had regained its old height.
4. After a new deployment on a fresh ledger, the old network's folders were not refused, and their nodes waited in the same way.

**Cause.** The registrar did not listen for its watcher's halt. `status` asked only whether a node was below the ledger. A chain that is too short looks like an endpoint that is behind, which nodes outwait.
And the same deployer got the same addresses again.

**Fix.** The registrar halts with code 7, like the other roles. `status` reads the head again after the nodes have answered, and names and discounts each that holds a later block final.
A node that waits for a shorter chain logs a warning. At first only a node that started did, which the test showed. With [restore-replays-checkpoints](restore-replays-checkpoints.md), a restored ledger regains its height before it answers,
so the alarms come at once, and a new deployment has new addresses, so old folders are refused.

**Cost.** One more call to the ledger in `status`. Nodes still only wait if a whole old folder is put back, since that cannot be told from an endpoint that is behind.

**Test.** `a_registrar_halts_with_an_alarm_too` in `apps/cli/tests/e2e/alarm.rs`, `nodes_that_are_ahead_of_a_ledger_that_went_back_say_so_and_do_not_count` in `status.rs`,
and `the_same_deployment_on_a_new_ledger_is_another_network` in `parties.rs` fail without the fix. The tester's script, run again with `blocks.lost` written: every node and the registrar exit with 7, and `status` with 6.
After the new deployment, nodes on the old folders exit with 3.

**Attack.** An independent tester, on d4fa82f, found one bug that the fix had caused: [status-believes-a-stale-head](status-believes-a-stale-head.md).
With a whole old folder put back, `status` exited 6, every role warned, and each ended with 7 once the height was regained. After a new deployment, each refused its old folder with 3.
No healthy node halted, warned or refused its folder behind a stale backend, through over 100 reorganizations, or when it or the ledger was killed. While one of three replicas at a time was frozen or killed, 1,190 runs of `status` all exited 0.
`deploy` was killed 11 times, lost its ledger 4 times, raced itself 4 times and ran 14 times amid reorganizations, and each time the network file in the end verified. The loser of a race exits 1 and leaves its contracts unused.
`up` was run 24 times with a kill, an interrupt, a `down` or a second `up`, and each of the four networks then started and opened its payslip.

**Commits.** 57f7d67.
