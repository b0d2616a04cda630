# funded-but-empty: `veilpay fund` said "Funded" and sent nothing
**State:** fixed

**Found by.** An independent review that used the command line as a clerk would.

**How it showed.** An account ran out of gas, and was funded at once. The command exited 0, and the account stayed empty.

**Cause.** `top_up` read the balance in the final block, so that it would not count money that a reorganization can take back. But that block still showed what had just been spent.

**Fix.** It goes by the lower of the final and the newest balance. Transfers are still tied to their nonces, so two commands that race send each only once.
An account that was to fund itself beyond its balance was also called funded. That is now refused.

**Test.** `an_account_that_has_just_spent_its_gas_is_funded_again`, which failed without the fix.

**Attack.** In an independent review, two commands that raced just after the account was drained left exactly the amount that was asked for.
