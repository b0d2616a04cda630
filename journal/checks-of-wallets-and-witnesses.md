# Checks of `634ef403`: wallets, spares and witnesses

2027-01-10. An independent test, by somebody who wrote none of the code. It used the new parts together on running networks, recorded about 700 commands with their answers, and worked out each figure apart.
Each network had four operators, four key nodes, one gateway, one ledger node and blocks of 100 ms, with no pad. Up to five shared four cores.

**The check was not repeated on the last commit, `754cc489`.** Only ten minutes lay between a working build and the end. The fix `7764b3af` was tried with its author's build.

## What was played

| Play | On | Result |
|---|---|---|
| The README, from the deposit to a withdrawal, repeated, and a second month | A new network; one of `45467612`, upgraded after the first month | Every balance and treasury was right. No repeat moved money. |
| A mixed firm: a token, an approver, wallets as employer and worker, open advances, an ignored column, a held run. During that run both wallets change signers, a payment is reversed, and both spares take over. Then a raise, and April before March. | A new network | All 33 checks held. |
| The same, while 39 times nodes were killed, paused or wiped, five of them two witnesses at once. 13 of 18 ordered reorganizations took place, and nine commands were killed. | The same, with three separate witnesses | The same figures. None of 1,104 final blocks that were seen was replaced. |
| The same, upgraded during the held run | `45467612`, then `634ef403` without faults, and `7764b3af` with them | Right up to the takeovers. **Neither run reached the final balances:** the first stopped at a mistake of the script's, and the second when time ran out. |
| Two witnesses down; seven old, empty or given-up folders; a backup, more work, and a restore | A new network | See the promises. |
| The holder of a wallet's leaked reader | `45467612`, upgraded | Findings 1 and 2 |
| Chromium: a wallet that never signs alike founds a firm, pays a wallet and takes an approver. The worker goes between page and command line. | A new network | Right. The script's second half, with takeovers, closed its own page, and did not run. |

Three checks in each of the mixed firm's runs were first reported as wrong, because the script misread the JSON. The record had the right figures. One witness also failed to start again, since a second play had taken its port.

## The promises

| Promise | Verdict |
|---|---|
| A wallet holds its own money, and its next signer reads all that came before. | Kept |
| An earlier reader's tokens are frozen, and move to the wallet at its sign-in. | **Broken** in `634ef403`, and kept in `7764b3af` |
| An earlier reader has no role. | **Broken** in `634ef403`. But for finding 7, `7764b3af` mends it. |
| A spare takes the office, the books and the tokens, and the old key can do nothing. | Kept, but see finding 4 |
| Money moves once for a reference, across an upgrade, a new reader, a takeover and a restore. | Kept for transfers, and for deposits and advances where they met those |
| The approver sees the total, the names, a reversal's amount and the old salary, and only who is still to be paid. | Kept on the command line |
| A year to date runs in the order of its days. | Kept |
| An unread column stops a file, even with `--yes`. The firm remembers an ignored one, also for a spare. | Kept |
| Without two witnesses nothing becomes final, `status` exits 6, and changes exit 8. | Kept. 506 blocks waited, and figures named their block. |
| An old or empty folder is refused, also without `blocks.witnessed`, with two witnesses emptied, or as a whole copy of `up`'s folder. | Kept: the ledger exited with 3 each time. |
| A restore ends the old ledger, and refuses its folder. | Kept: exits 7 and 3 |
| A command is safe to run again. | Kept, but two repeats say something false: findings 5 and 6. |
| Run totals, references' capitals, `--accept`, shared readers, slow finality, the version check's refusal, old firms, `status` with liars, `keygen --backup`, `quota set`, the cures of standstills, wrong clocks, a second upgrade | Untouched |

## Findings

| | What happens | How known | State |
|---|---|---|---|
| 1 | A frozen reader founds a firm with `--spare`, and the spare takes over. `Token.handOver` did not look at the freeze, so the thief got the wallet's $1,116. A worker's recovery at the thief's firm had the same hole. | Read, and the first way seen | Fixed in `7764b3af`. Both ways then got nothing. |
| 2 | An approver's spare takes over before the wallet has signed in. That marked the leaked reader as newly named, and so gave it the books again. | Read, and seen | Fixed in `7764b3af`. The play is now stopped earlier, since that spare needs the employer's word. |
| 3 | The thief of one officer's key names a spare and locks that officer out, although the firm has an approver. | Read | Fixed in `7764b3af`: the other officer must agree. |
| 4 | An employer replaces its spare, and the ledger is restored to before that. The former spare took the firm with one command. The steps of a restore do not name keys or spares. | Seen | **Open** |
| 5 | Under an approver, a `terms` that took effect is repeated. It exits 5, says "this change was not sent", and writes a new request. | Seen, also on `45467612` | **Open** |
| 6 | After a takeover, a `payroll withdraw` that was done is repeated. It says that the reference "was used for another amount", where only the recipient differs. Nothing is paid twice. | Seen | **Open** |
| 7 | Since `7764b3af`, a leaked reader that is not replaced yet counts as an insider in `Holds._checkReleased`. So it can finalize a funding whose hour has passed. | Read | **Open** |

The first two came from one question: which calls move a key's tokens, or name a reader, without passing `_owner()`? The contracts' own tests had tried the frozen key only at its own firm and at the token.

The [three formats](three-formats.md#what-a-review-changed) had six faults of design. `dbe041d9` mends three, and that entry lists the others. Reading the witnesses' protocol found no flaw.

## The changed tests

These were read, and none was run or given a planted bug.

| Test | Verdict |
|---|---|
| The adversary's three tests of a ledger's old or empty disk | As strict. One must now delete the witness for the ledger to rewrite anything. Another is stricter, since no other node may halt. |
| `stale_payroll.rs`, ported to today's firm | As strict |
| The simulator's calm; powercut's `damage.py`; the benchmark's reads that a caller gives up | As strict. Such a read is played to its end, so one that is never answered still counts. |
| The order of a year to date in `period_model.py` | As strict: each figure is still compared exactly. |
| The new test of paths after a stall, whose set-up `85be8443` lengthened | No assertion changed. Before, it could not reach the state that it tests. |
| `payroll-under-faults --move` | The deletion of the old client had left it unable to start, and `69f18e2b` ported it. **Weaker:** the salary that changes during a move is no longer a borrower's, and no rival clerk acts in the old firm. It has not been seen to run. |

The deletion in `fdfea061` took the only tests of some code that stays:

- An old firm's last run under a kill, an outage and a full batch, and its auditor's grant across a reorganization. `e043565b` adds tests, though not of the dearest batch.
- The idempotency keys of the first release, against their released bytes. That gap stays.

Twelve or more tests of rejected amounts went with their feature: finishing an old run no longer names a bonus that was paid as zero. The manual now says so.

## Not tried

A seed of `payroll-under-faults --token`, 4171, was started and stopped after a minute and a half, when the machine was needed. It has no verdict.
Nor were these tried: replicas and mirrors, full committees, lying nodes, a real Safe, readers of 0.2.0, the approver's and the spares' pages, the pages under faults or after an upgrade, and any load beyond one firm of three.
