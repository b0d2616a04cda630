# up-starts-no-reseated-newcomer: after a restore, `up` left out the newcomers whom the key nodes then seated again
**State:** fixed

**Found by.** An independent test of the fixes of `up`.

**How it showed.** The ledger was restored to before a change of key nodes. The change came back, and two of the four key nodes did not run.

**Cause.** `up` started only those who sat at that moment.

**Fix.** Once it is up, it starts every other newcomer in its folder too. They wait for a seat.

**Cost.** A newcomer that has left runs idle, until its key is destroyed.

**Test.** `local::up_needs_no_key_of_those_who_left_and_goes_on_without_a_member_that_does_not_get_ready`.
