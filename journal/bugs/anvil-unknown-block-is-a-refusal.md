# anvil-unknown-block-is-a-refusal: a stale backend made commands exit with "refused", even for a deposit that was done
**State:** fixed

**Found by.** An independent tester of the clients.

**How it showed.** Two anvils stood behind a load balancer, and one had stopped. With a quarter of the calls going to that one, 12 of 48 commands exited 4 with "unknown block".
Among them were a worker's own payslip, and a repeated deposit that was done. That breaks C5.

**Cause.** There were two. Neither client knew anvil's words for a block that it lacks, so the read was not repeated. And the command line took any error of a read whose words it did not know for a refusal.

**Fix.** A failed read exits 6, whatever its words. Both clients know anvil's two wordings, and the SDK now knows geth's for a range too.

**Cost.** A ledger that will never answer some call, such as one without `eth_getLogs`, gives 6 where it gave 4. The message is the same.

**Test.** `a_read_that_fails_is_no_refusal_whatever_its_words`, `logs_of_blocks_that_a_backend_lacks_are_missing` on a real anvil, and the SDK's `a read is repeated when a backend says …`. Each failed without the fix.

**Attack.** An independent tester reran the case, and 48 of 48 commands exited 0. Seven true refusals still exited 4. With 40% of the calls going to the stale backend, six firms hired, deposited and paid, and each treasury was right.
Two lesser faults showed beside the fix, and neither gave a wrong figure. An account that got its gas after the backend had stopped was "refused for good" for want of funds, with exit 4, in 3 of 60 deposits. And the page does not repeat three of its reads, so 4 of 16 reviews of a pay file ended in an error. They were reported as `stale-backend-refuses-a-funded-account` and `page-reads-not-repeated`.

**Commits.** 8fa7b3e.
