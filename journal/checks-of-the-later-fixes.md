# Checks of `3e2017c4`, and of the later fixes

2027-01-09. All ran on a few cores each of one overloaded machine. Each bug that they found has an entry in [`bugs`](bugs), or a script in [`testing/open-bugs`](../testing/open-bugs).

## Independent tests of `3e2017c4`

| Part | New bugs | What held | Not tried |
|---|---|---|---|
| The core | 8 | Holds, releases, reversals, ordinary handovers and recoveries, revocations, bad disks, liars, changes of members | 20 operators with 13 key nodes, standbys, overload |
| Clients | 10 | Stale prompts, what an approver is shown, gasless recoveries, the SDK under kills | Most other faults of the pages, phones, other chains' endpoints |
| Operators' tools | 8 | Releases of code and restores with money on its way, damaged backups, hung side disks | Backups during reorganizations, `committee add` and `withdraw` |

Two of these were found twice. Five records, seeds 7101, 7102, 7103, 7105 and 7108, have 9,385 calls under 533 faults, 141 reorganizations and 28 refreshes. No amount in them was wrong, lost or doubled, and the checker caught all 36 ways of spoiling one.
With the scripts, they show 106 [promises](../docs/promises.md) kept and 12 broken, and do not speak to 128.

## Independent tests of the fixes

Each had about half an hour.

| Fixes | New bugs | Not tried |
|---|---|---|
| Tokens, later keys and mistyped addresses | 8 | Forged proofs of a spend, the race of two signers, faults |
| Holds, reserves, payees and renewed secrets | 10 | The pages, direct calls, wallets, deposits, a proposal's seal |
| Restores and old folders | 8 | The rereading of the log, restarts after disk errors |
| Reads | 3 | An overloaded gate, a restart's priorities, parked work |
| Files and moved firms | 4 | The pages, wallets, workbooks, kills |
| The fixes of the first two rows' finds, on `19e9c535` | 7, all open | Restores, old programs, a wallet employer's tokens, payees, the pages |

Nobody has tried to break the other fixes of these finds.

The 59 scripts of the earlier finds ran again on `19e9c535`. 55 pass, one of them with `--with-tokens` added, and two show bugs that are open. One can no longer be set up. In that of `reopened-payslip-lacks-a-signature`, one of two payslips without gas exits 8, where one exited 4.

## Suspicions that nobody has followed

- One key reads for all of a signer's wallets on the page, so one wallet's recovery may take another's tokens. A spare at a former firm can take tokens that were earned elsewhere.
- The page may override an earlier `--without-tokens`. `token claim` refuses a mistyped wallet, and prints `NotMeant` as hex. Sponsored calls do not follow a recovery.
- A wallet approver's `--dry-run` may send a transaction. Cancelling an overwritten proposal may not hold its earlier payments. A rehire may turn a missed worker into a later hire.
- In a moved firm, new payslips fail if an old block of that year is pruned, a later hire can be granted earlier totals, and `pay --run` can take the next automatic number.
- After a restore, a refused `release` may have lifted the holds, and a repeated `pay` may pay a run whose cancellation was lost.
- A lone ledger with a truncated log exits 1. A key node whose clock is half an hour behind may throttle all gateways.
- "Pay half only" in a note, and the title "Canadian Dollars", raise no question.

## The tests that the fixes changed

An independent review read the changes to existing tests up to `4b82cb6d`, and a second those up to `0dc7817d`. Neither ran anything, and the first skipped most deleted scripts. What is not in this table was as strict as before.

| Weaker | Since then |
|---|---|
| Payroll under faults excused every cancelled approval | It excuses them only during an employer's refused or interrupted command |
| The adversary's test of alarms wipes the ledger, where it rewound it | The rewind has a test again, without the audit |
| The simulator's operator became a little kinder than the real one, and the test of replays passed only then | Unchanged |
| The scripts of `pay-to-nobody` and `recovery-leaves-tokens` would not pass as written | Their successors hold that the money comes back |
| The test of ordinary names dropped "Daily Grind Coffee", which `9db7008f` questions | Unchanged |
| Y19 admits that an auditor reads the treasury after a run | A correction: the released manual said so |

It also tried to refute each claim that no fix is possible. The claim holds for `dismissal-shows-advances`, `free-sponsors` and `gateway-publishes-direct-reads`. For ten others it named a cure that is left to try.

## Payroll under faults

The models now expect today's recoveries, references, reserves and payees' shares. The two findings of 98104 that were unexplained are a leaver's reads of its own year.

| Seed and play | Program | Result |
|---|---|---|
| 99101, `--keys --token` | `4f319a3a` | **Failed.** Two findings were [repeated-recovery-is-refused](bugs/repeated-recovery-is-refused.md), and seven came from an outdated selector in the rig. `cast` was not on the path, so no raw call landed. One spoiled record was missed, for a cause that was not looked into. |
| 99102, `--keys --token` | `bac35787` with `08c628ac` | Passed, with only 65 payments |
| 99103, `--move` | The same | **Failed** 29 times. The model knew neither that an old run can be granted at the new address, nor that a refused `use-token` stops credit. With both, the same record passes. |

## `make test`

On `d6b26ddf`, with up to ten times more work than cores, five Rust tests and two browser tests failed.

| Tests | Cause |
|---|---|
| Both counts of a payslip's calls | The check for a stale endpoint added one |
| The page's warning of a quota, and the next in its story | A wrong figure in the test |
| A restore to before a release | Its commands had to follow the new rule on withdrawals |
| An upgrade on anvil | Unknown: [key-node-never-ready](bugs/key-node-never-ready.md) |
| The time to repair a pack | Probably the load |

The last two passed four times each on the same commit once the machine was idle.
