# Checks of `eb69e842`, and of the fixes to the hardest bugs

2027-01-09. All ran on a few cores each of one overloaded machine. Each bug that they found has an entry in [`bugs`](bugs), or a script in [`testing/open-bugs`](../testing/open-bugs).

## Independent tests of `eb69e842`

| Part | New bugs | What held | Not tried |
|---|---|---|---|
| The core | 0 | Standbys, TLS, 98 forged inputs, six false spends, 40 bad direct calls | Recoveries, moves, approvers, full disks |
| Clients | 2, and three faults that were only partly fixed | The other faults of the pages, once each | Both SDKs, other chains, old programs. Over half of its time was lost. |
| Operators' tools | 4 | 116 restores under 1,828 reorganizations, changes of members across restores | `up`, `down`, quotas, bad disks, a long chain |

Two records have 453 commands and 372 random programs, under 175 faults, 65 reorganizations and five changes of members. No value was wrong, and no block lost. They show 118 [promises](../docs/promises.md) kept, many only in part, and none broken, and do not speak to 128.
Two whole audits starved on three cores, and were stopped. A short one, seed 91231, **failed**: three of its 15 checks met no case, and it caught only 39 of 48 spoiled records.

`make mutants` on `19e9c535` caught all 34 planted bugs on an idle machine, and its storm without one was clean.

## Independent tests of the fixes

Each had about half an hour.

| Fixes | New bugs | Not tried |
|---|---|---|
| Recoveries, holds, twins and dry runs | 7 | The pages, the relayer, faults |
| Gateways | 5, all in the floor of gas, which was undone | Operators' paging, replays, proxies |
| The words of a file | 6 | The page, files of Excel itself |
| Old folders, the registrar and slow ledgers | 10 | Replicas, full disks, exit codes |
| Wallets' tokens, moved firms and, lightly, proposals | 5, all in wallets' tokens | Refused proposals, restores, the pages |

Nobody has tried to break the fixes of these finds, the generated types, the support for a Safe, or the resumable search.

## The tests that the fixes changed

An independent review read the changes up to `1b916293`, but for four files. What is not in this table was as strict as before.

| Weaker | Verdict |
|---|---|
| The fleet's key node drops cancelled wants, which alone made one expected failure pass | It matches the real node |
| The checker ignores quorums of operators who never sat together | Those accept nothing |
| Payroll under faults excuses a `pay` that a hold has stopped | A little wider than its check, and not run since |
| The test of decoding no longer holds that work stops soon, or that a payslip is one part | Unchanged |
| A moved firm's statement lost its assertion of the gross | Put back |

It also showed four bugs to be only partly fixed.

## Suspicions that were followed

The relayer's was [a bug](bugs/payday-uses-up-relayed-calls.md). Two did not repeat, on four operators and one gateway. Their first cases were not kept, so neither is ruled out.

| Suspicion | What was played, once each | Longest wait |
|---|---|---|
| After every operator was wiped, a checkpoint waited 250 s | All wiped after up to eight small pay runs: with four and with three coming back, after 2,900 blocks, and without a quota at the full pad. No members changed. | 21 s until a new run was paid and recorded. Ten go to asking peers, who are starting too, and the rest grows with the work that must be computed again. |
| With 128 connections to a gateway, a read waited 120 s for a flood of 50 | 50 readers in a loop, and 50 callers that kept opening connections in three ways | 2.1 s |

## Suspicions that nobody has followed

- `hire` with a name, for an employee who has none, says done and sets none. `terms` refuses a list that has leavers.
- 25 of 320 model-labelled bad wordings raise no Check, nor does a past `Termination date`. Seven of 503 ordinary ones raise one.
- `--keys-are-lost` says nothing if it may fetch nothing. `payslip --wallet` changes which key gets collected pay.
- Key nodes' testimonies could be replayed. A replaced registrar stays ready. A reversal voids proposals, which the manual does not say.
- A backup of 0.2.0 may pay what a lost block reversed.
- In the SDK, `proveHandle` waits for a silent gateway, and `findGrants` is slow on small ranges. `LedgerNotFinalizing` would always fire on Ethereum.

## `make test`

On `e32e5cd1`, in a tree that was built already, all 1,895 Rust tests passed. The check of types failed, as did one test of contracts and four in TypeScript. Only the first two were seen to pass after their repairs.
The Safe's test most likely failed by chance: a reader follows from a signature's first 64 bytes, so two pairs of owners with the same first signer share one. That owner alone can derive it, which nobody has looked into.
