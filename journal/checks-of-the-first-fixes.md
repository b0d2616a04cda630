# Checks of `4cd33282`, and of the first fixes to it

2027-01-09. All ran on a few cores each of one overloaded machine, so none says anything of speed. Each bug that they found has an entry in [`bugs`](bugs), or a script in [`testing/open-bugs`](../testing/open-bugs).

## Independent tests of the release

| Part | New bugs | What held | Not tried |
|---|---|---|---|
| The core | 5 | Operators and key nodes that lie at random, on 4 and on 7 of each. Direct calls to the committees and proxies, 109 altered inputs, five hostile ceremonies, and 20 changes of members under 66 reorganizations and 24 kills. | A cheating prover: the proofs were only read. Liars at full size. |
| Operators' tools | 11 | TLS, three replicas, a mirror and a standby through 43 changes of members and 219 faults. 204 power cuts at key nodes. A restored chain of 1,050,000 nearly empty blocks. | The SDK and the pages on that chain |
| Clients | 20 | The records below | Liars and disk faults in those records |

Five records of clients' calls under kills, pauses, lost disks, cut links and reorganizations were held against [the promises](../docs/promises.md): seeds 770101 to 770105, one of them with 20 operators and 13 key nodes. They have 6,725 calls, 2,095 payments and 712 faults.
Nothing confirmed was lost, paid twice, wrongly decrypted or leaked. They broke B5 and N14 (`staff` mixed two blocks), Y10, N10, C1, C5 to C7, M7, N22, N36, N41, N43 and N46. The checker caught all 36 ways of spoiling a record. Over half of the promises need requests or faults that this load lacks.

## Independent tests of the fixes

Each had under half an hour.

| Fixes | New bugs | Caused by a fix | Not tried |
|---|---|---|---|
| Firms, tokens and the relayer | 3 | 2, both of which lost money | The SDK's fixes, wallets, odd assets, strangers' floods, leaks of amounts |
| Backups and members | 5 | 3 | Archives, full or hung disks, replayed signatures, faults under load |
| Files | 5 | 1 | Terms, dismissals, names, the pages, workbooks from a real spreadsheet program |
| The payroll client and the move | 7 | 2 lie in new behaviour | The pages, contract wallets. Holds and releases had only five minutes. |
| Operators and reads | 2 | 2 | Evidence, hung disks, repair on a pruned ledger |
| Later fixes to recoveries and reversals, and a new client on a network with the old code | 2 gaps, each seen once | 0 | Second approvers, races, faults, the pages |

Nobody has tried to break the fixes of the other finds. One run of operators under faults, seed 40427, failed with every operator exiting 3. Its program had been replaced under it by one with other contracts, which is the likely cause. On that program the seed ran without an exit or a wrong read, but was cut off before its last checks.

## Suspicions that nobody has followed

- A credential's expiry has no upper bound. `/v1/handles` can call a rejected input not rejected when six or fewer operators answer. A member may register a loopback URL.
- After a restore, operators read only about 350 blocks a second. With lagging checkpoints, an operator's old folder may not halt. `reseat` may fail if a former operator became a key node. The release by `up` may override the approvals of a pending change.
- Picking the 32 largest credits shows how they compare with a stranger's known ones. A requested funding never expires. The page's sender never raises its fee.
- Repeating an interrupted and cancelled proposal to pay still releases its due payments. Reversing a held January leaves February's "Treasury after it" stale.
- These files raised no question, once each: a title "December bonuses", a tab "December 2026", a note "plus 250 for overtime", and "Weekly" or "p.a." in a file of hires. These raised a needless one: "The Daily Planet", "Seven Cents LLC", the initials SAR, and the role "Dev 2".

## The tests that the fixes changed

An independent review read every test, rig, judge and planted bug that changed up to `59152123`. "Forced" means that it changed only as a deliberate change of behaviour forces. The first, second and fourth rows were then made strict again, and the promises reworded. The third is open, as `relayed-copies-untested`. A second review read the changes up to `d851d066`. It found them as strict, but for `Recovery.t.sol`, which no longer expects a lost spare's tokens to move. That is the open part of [recovery-leaves-tokens](bugs/recovery-leaves-tokens.md).

| Test or group | Change | Verdict |
|---|---|---|
| `test_anEmployersOldKeyGetsNoMoreWithholdings` | It pays one worker alone, whose shares now wait. So the old key has no tokens even with the bug. | **Weaker.** Pay both workers. |
| Solvency fuzz | Five hostile kinds of step share the same 30 steps, and displace a fifth of the old ones. It gains a final cash-out. | **Weaker** in workload. Take 38 steps. |
| `copies_of_a_call_on_its_way_cost_its_worker_nothing` | Deleted. Its successor holds the order of calls, but not their cost. | **Weaker.** Post copies to the relayer, and count. |
| Payroll under faults, `token_ledger.py` | To skip a recovery's transfers, it skips all of a holder's in any call that is not to the token. Only balances would show them. | **Slightly weaker.** Skip only recoveries. |
| Promises T8, N32 | Same words, but a lone worker's withholdings can now wait 35 days | **Weaker** on purpose, and the words are out of date |
| Promise N31, and the test of the first release's commands | A firm with a token refuses `fund --restart`. The test gets the same figures with `withdraw` and `fund`. | **Weaker** promise, on purpose. The test's change is forced. |
| Promise N19 | Says that tokens stay at a recovery, which now moves them | Out of date |
| Other contract tests | New signatures, only officers revoke, payees are remitted, a withdrawal is called off first, credits go 32 at a time | Forced, with new bounds on gas |
| Command line and pages | No `--again` for a new firm, one exit code, one `--yes`, an off-cycle repeat in its own period | Forced |
| An heir's register, a moved firm's statements | Exact figures, where a failure or blanks were expected | Stricter |
| Models and workload of payroll under faults | Follow the new rules, and drop flags that did nothing | Forced. The token's models were not run after the change, by their own account. |
| Ledger's frozen log, snapshot's name, a revert's reason, dealing keys | Other set-up, same assertions | Forced |
| Operator with a damaged store | Also waits until the damaged copy is the only one | As strict |
| Gateway's backlog and turns, verdicts on planted bugs, the pad's report | A second window, a restored test, no catch in a starved storm, no figure without a measurement | Stricter |
| Benchmark's load | Batches again wait for the last broadcast, as the shipped client's do. Quotas cover the funding's new operations, and approvals expire. | Deliberate, and no limit changed |
| Two planted bugs, frozen networks' makers, all others | Context lines, moves, new fields and added cases | As strict |

## Payroll under faults

| Seed and play | Program | Result |
|---|---|---|
| 98101, `--token` | `c7994bf1` | Passed |
| 98102, `--keys --token` | `c7994bf1` | **Failed** `done` 4 times and `right` 75 times |
| 98103, `--move` | `c7994bf1` | **No verdict.** The rig damaged an old block of one replica, and later its index. The replica then refused to start, as the manual says, and so did the last `up`. |
| 98104, `--move` | `4d7c6f58` | **Failed** `allowed` 32 times and `founded` once |

The model of keys still has references start anew with a key, no year to date after a recovery, and a spare's tokens moving on. A draft without those left one of the 79: a payslip without its year to date, which the manual admits.
A review refused that draft, so the model is unchanged. It has to allow that gap until the later payslips are opened, and to treat `recoverTokens` as a step of its own.

In 98104, a worker who was dismissed before the move read its own payslip, which it now may. A separate count found 30 such reads, so two of the 32 are not explained. No payslip in that record went to somebody who was never paid, or to two readers. The refusal was of a second `reverse` without `--payment 2`.

## `make test`

On `6b9d26b3`, 1,702 of 1,703 Rust tests and all TypeScript tests passed. The failure was [damage-test-races-a-sync](bugs/damage-test-races-a-sync.md).
On `c7994bf1`, all Rust tests passed, and one browser test failed. It expected the words of a refusal where the page now recognizes the repeated advance.
