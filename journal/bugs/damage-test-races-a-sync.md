# damage-test-races-a-sync: A test of a damaged store can wait for work that is not needed

**State:** fixed

**Found by.** A run of `make test` on `6b9d26b3`, on an overloaded machine.

**How it showed.** `an_operator_that_cannot_read_its_store_does_not_report_success` gave up waiting for the operator to compute its values again. The operator's log showed that it had rebuilt its store in 3 s. Alone, the test passed.

**Cause.** By reading, and not repeated: the test slept for 8 s, and took it that all values had left the loose log by then. One value that has not keeps its whole file, and the operator takes the others from there too, so it computes fewer than the test demands.

**Fix.** The test also waits until that log is gone, before it does the damage. Its limits are the same.

**Test.** That one, in `apps/cli/tests/e2e/unreadable_row.rs`.
