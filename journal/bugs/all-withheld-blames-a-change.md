# all-withheld-blames-a-change: where all pay is withheld, `advance 0` blamed a change of terms

**State:** fixed

**Found by.** An independent tester of the clients.

**How it showed.** At rates of 100% and a limit of zero it exited 4 with "other terms changed since this was checked; run it again", every time.

**Cause.** A net salary of zero covers a limit of zero, so the command went on. But the contract takes no proof at a net rate of zero, and refused the request.

**Fix.** The command says that the worker has no credit, and sends nothing. The page takes no amount of zero.

**Cost.** None.

**Test.** `an_advance_where_all_pay_is_withheld_is_not_blamed_on_a_change` in `e2e/terms.rs`, which failed before the fix.

**Attack.** An independent tester tried `advance 0` and `advance 1` at rates of 100%. Both said that the worker has no credit. At 99.99% `advance 0` succeeded, and with lower rates and a limit the worker drew as usual.

**Commits.** 2e44937.
