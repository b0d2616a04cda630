# A newcomer's pass over the house

*2027-01-08*

**The problem.** Nobody who was new to the code had followed the manual, and several habits were written down but had never run. An independent review did both.

## From the manual alone

On four operators and four key nodes, each party with its own folder: founding with one key node absent, a payday, replacing an operator and a key node, moving a node, restoring a node from its keys and the ledger from a backup,
and upgrading a frozen network of `b170554` by hand. Every figure opened right afterwards. These stood in the way:

| What happened | Cure |
|---|---|
| `committee release NAME=ADDRESS` had never been run, and nothing deployed the code. It took any name and any code, and code under the wrong name would end all changes for good. The manual's comparison by eye cannot be done for payroll's five modules. | `network deploy-code`, and `committee release` takes the factory. Each approver's own program derives the addresses, so there are no names to mix up. |
| `committee remove` of a mistyped address said "already as you ask", and exited 0. | It refuses an address that never had a seat. |
| An operator could be approved for a key node's seat. The change then waited for ever, and `show` named nobody. | The command asks first, and `show` names a newcomer without a dealing key. |
| The steps of the upgrade left out the bundled ledger and a key node's `ledger` line, so no key node started. | The page has both. |
| `url`, added at the end of the manual's `node.toml`, fell into its last table. | The message and the page say where it goes. |
| "A key node that has left destroys its keys" read as if the node did. A restore from before the change would need them. | The page says who does it, and after which backup. |
| `veilpay … \| head` exited 1 after its work was done, and `veilpay-lab` panicked. | A closed pipe is no error. |

`committee show` still cannot list a change that has fewer than nine approvals. The state holds only its id, and a search of the logs has no bound. Each approval names who is missing.

## Checks

- **`cargo deny`:** licences, bans and sources pass. Its database of advisories could not be reached, so that part has never run.
- **The nodes' ABIs** are still written by hand. Generated ones would give `Grantor` and `Access` a type in each contract, and lack `Founders`. `crates/chain/tests/abi.rs` holds every argument, result and topic against the compiler's instead.
- **Links:** four comments named journal entries that did not exist. `tools/check_links.py` now finds those, and files in `results/` that nothing cites.

## The mutants

They were played in pieces on a busy machine, and never by one `make mutants`. A storm takes two minutes and 270 to 300 core-seconds. A bug's incremental build takes 15 to 260, and mostly under 90. So the whole is some three core-hours.

| Result | Bugs |
|---|---|
| Caught by their tests | All 9 |
| Caught by a storm | 21 of 25. The unpatched copy was clean. |
| **Missed** in an otherwise clean storm | `direct-mixed-grants` |
| **Missed** in a disturbed storm | `advances-race`, `access-check-skipped` |
| No verdict | `denial-believed` had 57 reads unanswered, but the storms beside it had as many. |

`run.sh` then caught all four, in one run on twelve cores. Two had never been planted: `contracts/artifacts.sh` refused any change to a released contract, and the script that played the pieces hid that error. `make mutants` itself would have stopped there. Now only `--check` refuses. `advances-race` was caught by a single miscount, so that storm has little margin.

In the pieces, six storms shared 16 cores, and the reports name the benchmark as a bottleneck. Storms that lack cores prove nothing: on cores that builds shared, the unpatched copy left 488 reads unanswered.
Five storms beside a full build got 0.9 cores each, where they need 2.5, and two of them were missed. All five were caught when played again.
The verdict cannot tell such a storm from a catch of `unanswered` or `unresolved`.

**Building side by side.** One copy built the 35 programs in turn, at 60 to 100 s each after a cold build, and waited whenever all storms were playing. That is over 40 minutes on any number of cores.
Now one copy builds for the tests, and several for the storms, at a low priority and without waiting. Each starts from the checkout's compiled dependencies, and undoes a contract's bug by copying the artifacts back instead of compiling them again.
A copy for storms takes 2.4 to 4 GB. None of these changes was timed by itself. Shorter storms and smaller committees would save more, and were not tried, since they would loosen the test.

## Before the release

A second independent review read the whole manual against the code, and ran what had not been run on it.

| Check | Result |
|---|---|
| `make demo` and `make dist` in a fresh clone, with only make, Rust, a C compiler, Node.js, Python and the basic Unix tools on the path | Both work. The dependencies were compiled beforehand. The demo took 128 s on 16 cores. |
| The archive's program, outside the checkout | The README's commands pass, and Chromium opens a payslip. The manual's links to the journal, the reports and the SDK's guide were dead, so the archive now has those. Links to source still need the repository. |
| `npm pack` in a fresh clone, and `cargo install --git` | Both work. The program has 60 MB. |
| `make fuzz` | **It did not compile.** Its `main.rs` is behind a feature that no check turned on. `make lint` now does. After the fix, 39,938 cases in three minutes found nothing. |
| Versions | Both releases called themselves 0.1.0, so `veilpay status` could not show who had upgraded. This one is 0.2.0. |
| The changelog | Seven upgrade steps stood under other headings, and four changed promises had no line. |
| Type checks | The audit's tests had none, and one had an error. |
| One payment and one read, from the architecture page | The payment skipped three calls, and `apps/payroll` did not say that most of it is for firms of the first release. |

`room.rs` is split by job, and the last circle of imports is gone. Of the places that share six lines, the largest are generated code, the frozen contracts of the first release, the audit's deliberate second cipher, and tests' set-up. Those were left as they are.
