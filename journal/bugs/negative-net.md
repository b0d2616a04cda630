# negative-net: another client could make a net pay negative, and erase the debt

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** Ann drew $2,000. A program with the employer's key called `setSalary` with $420 and a share of 100%. Her net pay was −$1,736.24, and the debt counted as repaid. A limit above the net salary did the same.

**Cause.** The contract cannot compare, and took the employer's word for what a pay covers.

**Fix.** A pay repays only what was proved (`Covers.sol`). The prover encrypts the slack in `salary × netRate = limit × share + slack`, and inputs are unsigned. The contract publishes the normalized difference, and the key nodes sign that it is zero.

The result is stored under the two handles, and not under the worker. A handle's value never changes, so no change of terms has to withdraw a proof: new terms simply have none. And a proof can be made before the change that needs it. `payroll salary` does that, so one that is cut off suspends no repayment. `setSalary` has lost its share, and `RepaymentScheduled` is gone. Nobody draws until the whole limit is proved to be covered, so a worker cannot avoid repayment by proving nothing.

Two simpler ways were only worked out. A folded check fits only rates in whole percent, and would refuse limits that fit. A check in the worker's client would not hold against an employer who hires an account of its own.

**Cost.** A proof is two transactions, of 310,000 and 134,000 gas, one public decryption and 0.31 core-seconds of quota. It is needed for a worker's first advance under its terms, for each change of the salary of a worker with a limit, and for each worker with a limit when rates rise. With blocks of 250 ms on a busy machine, one first advance took 7.5 s and the next 3.8 s. One change of salary took 7.0 s, of which the proof is three rounds of finality in four. The benchmark's class `credit` includes it.
A worker's proof uses two of its four sponsored requests. A request for an advance takes 368,000 gas, where it took 361,000, and an instalment 108,000, where it took 104,000. A payment without a debt is unchanged. Payroll's code grew by about 840 bytes, and `artifacts.sh` now fails if it passes a contract's limit. When rates fall, an instalment now grows with the net pay.

**Test.** `Covers.t.sol`, with random histories of unchecked calls by both sides, and `terms::no_client_can_make_a_net_pay_negative…`. That is the first case, less the argument that is gone: it passes, and now holds the exact net and the later repayment.
The contracts' test helpers prove a limit before a draw, and a share before a salary. Three tests drew, or expected to, under a limit above the net salary, and now use terms that fit: `testFuzz_anAuditorSeesLimbs…`, `test_aDebtIsRepaidInTheInstalments…` and, at a net rate of zero, `testFuzz_everyAdvanceLeavesTheTreasury…`. `a_change_of_salary_that_is_cut_off…` now cuts after each of the three transactions. Two tests of the page now pick their transaction by its selector, and one of them spoils the proof as well.

**Attack.** An independent review found no way to a negative net pay. It ran claims with any share, rate, slack and carries that their types allow (`testFuzz_noCarriesAndNoFactors…`): the check is always exactly the difference, and no cover is more than the truth at any later rate. It also ran a request that settles after an unproved cut of the salary. Both use the plaintext stand-in.
It only read the rest. A rejected input is a zero like any other unsigned number. No bound comes near the group's order. A proof that is replayed or late speaks of the same two handles, and cannot weaken a cover. Both clients take each number from the handle that their claim names. Two claims by a worker cost the quota at most 0.72 core-seconds. `salary` and `rates` decide every exit 3 before their first proof. They can exit 4, 5 or 6 after a proof was sent, which changes no terms. A pay below one percent of a debt's limit repays nothing, as before, and `payroll salary` says so.
It compared the replaced tests with the old ones, and they are as strict. `a_change_of_salary_that_is_cut_off…` needed five waits in a row to end within 5 s each, which a busy machine need not do. It now kills the command at each cut, and `…says_that_its_outcome_is_unknown` holds the exit code.

The benchmark's test `the_quotas_are_twice_all_the_load_that_computes` now also counts one proof of cover for each of its 320 borrowers. An independent review read that change against the scenario and the load. It is as strict as before: the sum is still exact, and written out by hand.

**Commits.** 466e86c.
