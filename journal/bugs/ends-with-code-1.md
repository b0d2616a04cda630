# ends-with-code-1: a node could end by itself with code 1, where D1 allows only 3 and 7
**State:** partly fixed

**Found by.** Not recorded.

**How it showed.** The documents said that an operator ends with code 1 if its store is damaged twice or cannot be read. A test showed it for a store that could not be deleted. Any node also ends with 1 if its port is taken.

**Cause.** operating.md has a service manager restart a node after any code but 3 and 7, and the nodes left every failure that may pass to that manager. D1 asks for more than its source does.

**Fix.** An operator that meets an error of its disk or its machine logs it, waits 5 s, and starts again under the same process id. Code 3 would have been wrong there, since nothing restarts a node after it, and a full disk or a lack of memory may pass.
Code 3 for a taken port was tried, and undone. A port can be taken for a moment, and the node would then have stayed down until a person came, which is worse than the wrong code.

That restart could forget a signal to stop, and two repairs only made this rarer (see Attack). Any handler has the fault: a thread takes the signal, and is ended by the restart before it acts.
So the operator now blocks SIGTERM and SIGINT before it starts any thread, and only watches whether one is pending. It never takes one. Linux keeps both the block and the signal across the restart, and the new process ends with 0 before it opens anything.
That covers both ways of restarting, and replaces the two repairs.

Every node that `veilpay` runs now does the same, also while it reads its configuration. At a taken port it tries for 65 s, which outlasts a closed connection's hold, and then ends with 3. So does a ledger whose folder is a file, or is forbidden.

A replica on a full disk starts again in the same way. A ledger whose log is damaged or has lost its end, which takes a person, ends with 3.

A node still ends with 1 on an error that comes from no system call, which is a bug in it. Restarting after those was rejected, since the fault tests notice a node's bugs by its ending.

**Cost.** An operator whose disk stays bad no longer shows as a process that ends. It shows by its log, and by not being ready.
The operator has one more dependency, `mio-signals`, since the project has no unsafe code with which to block a signal.

**Test.** `an_operator_that_cannot_open_its_store_stays_and_resumes_when_it_can` in `e2e/unreadable_row.rs` is the first case, and fails without the fix. A store that is damaged twice takes the same way, and has no test of its own.
In the same file, `a_signal_to_stop_outlasts_the_restart_after_an_error` and `a_signal_to_stop_outlasts_the_restart_on_finding_damage` send the signal from inside the call that restarts the process, so they meet that instant every time. Both failed with the two earlier repairs.
In `e2e/local.rs`, `a_node_whose_port_is_taken_ends_only_with_code_3` and `a_ledger_node_that_cannot_open_its_folder_ends_only_with_code_3` were expected to fail, and pass. `e2e/disk_errors.rs` has disks that fail at the start, a port that becomes free, `a_lone_ledger_whose_log_was_cut_short_ends_with_code_3` and `replicas_on_a_full_disk_start_again_by_themselves`.

**Attack.** An independent review ran an operator that restarts for ever. Its log gives the cause at the level of an error, and a SIGTERM in the pause ended it with code 0.
But the restart forgot a SIGTERM that came just as the pause ended, and the operator went on: nine times out of nine, when the process was frozen across that moment.
From the pause on, the signal's handler now ends the process itself. `an_operator_that_is_told_to_stop_just_as_it_starts_again_stops` fails without that. The single restart at once, on finding damage, can still forget a signal of that instant, by reading.
Also by reading, the loop deletes only a store that was marked as damaged, by the same rules as before, and the coordinator is told to stop before the pause. No vote was examined in a run.
The case that `a_mistake_in_a_nodes_configuration…` gained only adds to it.

A second independent review attacked the handler with many operators at once on a busy machine. Frozen across the end of the pause, 3 of 840 still went on after a signal to stop, so its test could fail now and then. The likely cause is that one thread had taken the signal, and another restarted the process before the handler ran.
The pause is now taken in 50 steps, so that a process wakes with nearly all that was left of it. Of 1,500 frozen in the same way, all ended with code 0. That was a script, and the race has no test that fails every time.
Before that change, 240 signals within milliseconds of the restart all ended the process: 105 with code 0, and 135 by the signal itself, as in the first instant of any start. By reading, a signal at the very instant of the restart can still be forgotten.
A SIGHUP kills an operator that cannot delete its store, since it fails before it listens for one. The service manager restarts it. By reading, the store is closed before the handler is set, and no other role shares the process.

A third review ran 600 operators by a script, on a busy machine. All 300 that were frozen early in the pause, as in the e2e test, ended with code 0.
Of 300 that were frozen 4.9 to 5.3 s after the pause began, 292 ended with code 0, 7 by the signal itself, and one went on. So a signal at the instant of the restart can indeed be forgotten, and must then be sent again. No test shows that every time.
The e2e test can meet that instant only if it is itself held up for those 5 s between two statements.

A fourth review judged the undoing of code 3, by reading, and agrees with it. Code 3 means that no restart can help, and a port is often taken only until an earlier process has gone. The old behaviour costs some seconds, and code 3 could cost a seat until a person came.
But that rests on the service manager, and the advice for systemd had a gap. By its documented defaults it restarts after 100 ms, and gives up after five starts in 10 s, which a taken port would use up at once. operating.md now adds `RestartSec=5`. That was not run under systemd.
The review also weighed having a node wait for its port, and rejected it. `veilpay up` and the fault tests ask the port whether a node is ready, so whatever holds the port would answer for it. The end of the process is their only sign of that, and without it they would wait five minutes, or call the node ready.

The same review wrote the fix that keeps signals pending, and ran 1,000 operators by a script. Each got SIGTERM or SIGINT within 40 ms of the end of its pause, or was frozen across it. Every thread had both blocked, no operator went on, and none died of the signal.
964 ended with code 0, and 36 with 1. The 14 of those whose logs were read had met their disk's error again as they were stopping, and reported it, as an operator did before.

An independent tester then stopped 500 operators of a release build: at the end of the pause, while they found damage, or in a plain start. It used SIGTERM, SIGINT, Ctrl-C on a terminal, a SIGINT that the parent ignored, a freeze, and 30 signals in a row.
None went on or died of the signal. 469 ended with code 0, and 31 with 1, all of which had a bad store. The 12 whose logs were read reported that.
Only operators block the signals, and they start no other program. `down`, and Ctrl-C in `up` or `demo`, left nothing running. The two tests that send the signal from inside the restart passed 10 of 10 runs on a crowded machine.
The tester found one more way to code 1, three times out of three: an operator whose program file had been replaced, as in an upgrade, could not restart itself.
It now restarts from the program that it is running, and lists of processes then call it `exe`. `an_operator_whose_program_was_replaced_still_starts_again` fails without that.
Another independent tester ran that case again on 9cce68b, and the operator stayed, three times of three. One whose file was deleted restarted twice more, served a payslip once its store was mended, and ended with 0 on SIGTERM.

**Commits.** 70b265a, 990bd17, 4f3c861, 95ae11e, b0a7749.

**Still open,** by an independent review. A node ends with 1 if a stop meets an error of its disk, if it cannot start itself again, or on a bug of its own.
