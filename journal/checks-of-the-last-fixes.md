# Checks of `8d792a18`, and of the last fixes

2027-01-09. Except for the last section, all ran on a few cores each of one overloaded machine. Each bug that they found has an entry in [`bugs`](bugs).

`make test` failed on `8d792a18`: a test's helper had begun to fund a wallet whose balance the test asserts.

## Independent tests of `8d792a18`

| Part | New bugs | What held | Not tried |
|---|---|---|---|
| The core | 0 | Two records of 1,985 reads, under 152 faults, 117 reorganizations and 21 changes of members. One operator with 8 million operations undone. | Restores, standbys, TLS, wrong clocks |
| Clients | 4, all with a Safe | The README's payday on a new network and on one of 0.2.0, `veilpay demo`, proposals, twelve patterns of kills and repeats | The pages on an upgraded network, reorganizations |
| Operators' tools | 6 | Restores of replicas, backups on failing disks, archives that were away, changes of members | `network upgrade` by hand, hung disks, a million blocks |

With the runs below, the records show 70 [promises](../docs/promises.md) kept, 97 kept in part and none broken, and do not speak to 79. They did not replay the known issues. The tester's checker flagged one denial, which rested on a revocation that a reorganization later dropped, as the manual allows.

| Run | Verdict |
|---|---|
| Payroll under faults, all eight plays, seeds 97003 to 97010 | Passed, with 22,833 commands |
| Audit 97001, three replicas | **Failed** `answered` (4,338 time-outs) and `named` (1), and missed 1 of 48 spoiled records. Its own thread was always busy, and 4,174 of those reads had enough answers. |
| Audits 97002 and 97011 | **No verdict.** Both starved in the same way, and were ended. Two profiles showed no hot spot. |
| The 195 scripts that first showed the bugs of 0.2.0 | 187 no longer show theirs, four of them once their tools were installed. `dismissal-shows-advances` does. Seven cannot set up: three need `fund --restart` in a firm with a token, and four call contracts in their old form. |

## Independent tests of the fixes

| Fixes | New bugs | Not tried |
|---|---|---|
| Wallets' readers, recoveries and files | 6 | Moved firms, Safes as employers, pruned logs |
| Old folders, the registrar and slow ledgers | 6 | Replicas, relayed calls, short lags of an endpoint |
| `up`, the proofs of ceremonies and catching up | 6 | Hung disks, `network upgrade` by hand |

Nobody has tried to break the fixes of those 18. An independent reading of five of their commits found two more cases of [old-folder-starts-silently](bugs/old-folder-starts-silently.md).
Many of the new tests were not seen to fail first. For those, the evidence is the script that found the bug.

## The tests that the fixes changed

Two independent reviews read the changes up to `92d43e69`. What is not in this table is as strict as before. No promise has weaker words than in `eb69e842`.

| Weaker | Why |
|---|---|
| Key nodes no longer halt a ledger that ran all the while | It cannot be told from one beside a trial. That case is now expected to fail. |
| Joining another chain during an earlier long pause is no longer tested | No reason |
| One sponsor may take half of the relayer's calls, and not a tenth | A payday needs them |
| A registrar's wrong key is refused only once a ledger answers | Until then it may be a successor's |
| No test has a key node get ready behind a slow ledger | D6 forbids it |
| A payslip may read the final block twice | The check of a stopped endpoint. The test does not see whether the block had moved. |

`make test` now runs ten end-to-end tests and five files of TypeScript at once on 32 cores, where it ran eight and four, and compiles the contracts' tests beside them.

## Suspicions that nobody has followed

- A spare's or a wallet's advance on the page may be drawn twice, if its signatures vary and a retry races with the first request.
- The balance command that `collect --wallet` recommends omits `--hired-as`.
- The pages refuse frames, so a real Safe may have no way to connect. Stop says that nothing is on its way while a Safe's call is queued.
- An operator's second reading stops at the first block that stays unreadable.
- `quota set` on a sponsored firm succeeds, though the firm draws on its sponsor.
- Three costly workbooks took 10.1 to 11.2 s of processor time under load, against a bound of 10.

## After the last fixes

All ran on the code of `7a82817f`, each once, and some beside each other.

| Run | Verdict |
|---|---|
| `make test` on a clean clone | Passed in 1,720 s. An earlier run, before the last fixes, failed on a stale mutant and four tests. |
| Audit 97021, three replicas, on a mostly idle machine | Passed, and caught all 48 spoiled records. Its own thread was still 66 to 100% busy. |
| `storm`, seed 97031 | No violation. Payslip p99 was 21.93 s. |
| All five plays of `powercut`, seed 97020 | Passed |
| The 195 scripts | As above: 187, one and seven |
| The simulator, from seed 970000 | **Failed** at seed 973533, which ended the 10,000: [value-lacks-its-block](bugs/value-lacks-its-block.md) |

Not run on this code: the audit with one ledger node, payroll under faults, `succession`, `make mutants` and `make conformance`.
