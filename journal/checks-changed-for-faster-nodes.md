# Checks that changed with the faster nodes

10 January 2027, from `6bae5224` on. "Checked" means that somebody who had not written the change read it, and found the new test as strict. [The independent check](checks-of-enrolment-and-faster-nodes.md) read every change up to `c6044bad`, and those named here as checked.

## Deleted with their mechanism

- Two tests of an account's entry, and the permit vectors' cases for a reader's key and an app. Accounts were not built, and their unused format is gone.
- `a_crowd_of_wide_replies…`, and the cases of replies in four tests of the gateway's gate. Replies no longer take turns there.
- The Check for a later salary. The contract now pays each period its own.

## Changed after they failed

| Test | Why | Checked |
|---|---|---|
| `under_an_approver_no_spent_or_held_up_approval…` | A repeated `sponsor` is now done, so the test names another in between. | Yes |
| `a_run_that_fails_half_way…` | All batches now reserve their gas before the first is sent, so the balance covers one batch from the start. | Yes |
| `a wallet never answers the search for a reader's lists` | The first call for a final block is now the permit's, so it holds the second. | Yes |
| `a_run_whose_late_readers_take_every_file…` | Readers pack their calls, so it asks for a connection for each. | Yes |
| The fault test `after_a_stall_old_values_go_by_their_paths_again…` | It failed in two runs of `make test`, and in none of 37 elsewhere. The second record shows a read answered in 2 ms with the shares of the one before: the same request had joined that one at the gateway, so no key node counted a path. Each of its ten reads now has its own permit. Cached votes, which `8fb16f8b` cured, were a wrong guess at this cause. | Yes, as strict on paths. Those reads no longer use the client from before the stall. |
| The judge of `payroll-under-faults --move` | Its rule on abandoned runs was stricter than Y6. It compares names of periods, and would excuse ranges that overlap. | Yes |

## Changed with the product

| Test | Now | Checked |
|---|---|---|
| `during_a_backlog_a_heavy_connection…` | Only connections whose calls can wait are stopped, and they are answered during the backlog. | Yes |
| `an_operator_that_cannot_read_its_store…` | One pack is given up, so not everything is computed again. | Yes |
| `only_the_cpu_mode_uses_the_core` | **Weaker:** it no longer asserts that a pad that waits uses no core. | Read, as part of the timetable |
| The reserve of jobs; counts of a funding's checks and operations; budgets of gas | New numbers | In part |
| The test of an S3 server | New, and ignored by `cargo test`. `make test` runs it where SeaweedFS or micromamba is installed. | |

## Promises

R7 and Y33 are stronger, and Y35 is new. R7 has a price: a reader who has had no ledger for two hours cannot read. N43's 15 s do not hold for a Rust client's calls that can wait, which is an open bug.
The wait pad's timetable loses no slot time when a thread wakes late, so it is kinder to an oversold host than a burnt pad would be.
