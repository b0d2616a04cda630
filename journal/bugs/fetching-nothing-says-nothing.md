# fetching-nothing-says-nothing: `--keys-are-lost` was silent about tokens that it could not fetch

**State:** fixed

**Found by.** An independent attack on the fixes, as a suspicion.

**How it showed.** It said only that the spare acts for the worker, and the tokens stayed.

**Cause.** A key that the contract protects was skipped.

**Fix.** Both fronts name each former key that holds tokens and gave none.

**Test.** `a_spare_is_told_of_a_key_that_it_may_fetch_nothing_from`, and `spends_take_turns…` in `e2e/clerks/gasless.rs`.
