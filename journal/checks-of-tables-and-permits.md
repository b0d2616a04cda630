# An independent check of tables, permits, spares and rosters

Somebody who wrote none of the code listed the promises about these parts, played them on running networks, and read the places where a mistake loses money or leaks.
All runs are single ones, of development builds but for the last, on a few shared cores, beside other builds and tests.

## What was played

| Commit | Run | Result |
|---|---|---|
| `1e4f0c30` | `main.py 81101 --keys --token --seconds 200`: 1,843 commands | All 15 checks kept, and 28 spoiled records caught. The machine was so busy that only six fundings went through. |
| `1e4f0c30` | 103 random tables on four operators: up to 255 rows, skipped rows, spoiled proofs, repeats, and earlier tables' results as cells | 659 values equal a plain run. 101 reads outside the rule were denied, and a stranger could use no cell. |
| `1e4f0c30` | By hand: rosters, dated raises, a number at a new address, history, and a restore with replaced spares and a held run | Findings 1 to 4 |
| `1e4f0c30` | [`together.py`](../testing/payroll-under-faults/README.md#all-features-together) `81204 --frozen --no-faults`, and `81205` | Findings 6 and 7 |
| `365f0a67` | `together.py 81206 --frozen --seconds 240`: 616 commands, 22 of them killed, 82 faults of nodes and 42 reorganizations | 477 comparisons, none wrong |
| `365f0a67` | `together.py 81205 --seconds 240`: 575 commands, 29 killed, 99 faults, 46 reorganizations, and three of seven operators dead | 424 comparisons, none wrong. Two seats passed after 47 s. |
| `365f0a67` | `make audit`, seed 81301: 107,723 operations, 7,709 reads, 654 faults | **Failed** four of 15 checks. See below. |
| `79577258`, after the fixes | `together.py 81207 --seconds 150`, and `81208 --frozen --seconds 200`: 1,189 commands, 48 killed, 125 faults, 65 reorganizations | 901 comparisons, none wrong. Two seats passed after 46 s. |
| `79577258` | Findings 1 to 4 again, by hand, also with `terms`, `salary` and a new address | Each fix holds. |
| `e6b84b8e`, a release build | The mended audit, on the same seed: 96,793 operations, 6,952 reads of which 1,036 payslips, 655 faults, 55 reorganizations and 12 liars | All 15 checks kept. The longest read took 98 s. All 48 spoiled records were caught. |

After each `together.py`, a script opened every check of a table that a funding had published. All 386 of the four runs that ended were zero. That script and the one for random tables are not in the repository.

## Verdicts

| Promises | Verdict |
|---|---|
| Y1, Y2, Y5, Y9 to Y11, Y15, Y16, Y18 to Y20, Y22, Y23, Y27, Y28, T4, T8, C1, C2, N5, N7, N8, N16, N18, N19, N35: pay on tables, funding in the last batch, one-step collect | Kept, on a new network and across the upgrade |
| Y25: no funding publishes a difference | Kept in these runs |
| Y33: one staff number, one pay for a day | Kept, also off-cycle and after a return to the first address |
| Y33: dated raises | **Broken** twice, and fixed (1, 2) |
| Y34: pay dates and history | Kept, but see 3 |
| Y30: a spare from before a restore | Kept, with a wrong exit code (4) |
| O11, R3, B5, B6 for tables | Kept, without faults |
| B1, B4 to B8, B10, B11, B14, B16, R1, R8, R10 with permits | Kept in both audits |
| B2, B3, B9, R11, R12 | Kept in the second audit. The first timed reads out, for a cause that is not proved. |
| M8 | Kept for dead operators, once its wording was narrowed (7) |

## Findings

| # | What happened | State |
|---|---|---|
| 1 | A period before a dated raise was paid at the raised salary, if a later one was paid first, or a held one was reversed. | [A Check stops it](bugs/dated-salaries-out-of-order.md) since `e9fb4507`. With `--yes` it is still paid so. |
| 2 | A second dated raise dropped the first, without a word. | The same |
| 3 | `totals --period 2027-Q2` gave the quarter's sums until a run had exactly those days, and then that run alone. | It warns, and the manual sends returns to `history`. |
| 4 | A spare's first takeover after a restore exited 8, and not 5. | Fixed in `e9fb4507` |
| 5 | The SDK threw a plain `Error` for a table's check that is not zero. | A `CheckFailedError` since `de15b826`, which was not tried again here |
| 6 | After the upgrade, a recovered worker could not open payslips of the earlier release. | `bca0601b` had fixed it already. It held on `365f0a67`. |
| 7 | No seat passed in four minutes, while up to all key nodes were restarted every 5 to 15 s. Each restart begins that node's 45 s anew. | Not changed. M8 now says that nine key nodes must keep running. |

For 7 the test was replaced, since it struck more key nodes than may fail. It now strikes two of seven until the swap, and all afterwards. The author of the spares agreed from a description, and is no neutral judge.

## The audit's failure

Its port to the new code had never been run.

- **`resolved`, `everyClass`.** It set quotas through a contract that no longer exists. So all work was best effort, and no payslip's class was tested. Fixed in `f7761c63`.
- **`operatorQuorum`.** In a partition, 108 requests got shares. Key nodes no longer fetch votes, and the intruder brought them those of both sides, which is a true quorum. All 108 were its own asks. Since `f7761c63` it holds the minority's votes back until the partition heals. A second reader found that as strict.
- **`answered`.** 205 reads ran out of their 150 s, all begun within one minute. The audit's one thread was 100% busy, the whole test suite ran beside it, and the median read then took 135 s. Best-effort reads are metered too. Either could be the cause, and neither is shown to be. The second run had quotas, a release build and cores of its own, so it does not tell them apart. Its thread was as busy.

## What reading found

No hole in the table call, the funding, `collect` or the permits. These suspicions came to nothing:

- **A stale salary under the last batch's witness** would publish a difference, since the request names no salary. But clients read the terms' version first, and only from final blocks, and any later change voids the approval.
- **`collect` names the zero address as a table's reader** if the account has none. No signature gives that address, on the ledger or under a permit.
- **A table that the contract takes and the decoder refuses** would stop every node. The random tables found none.

Two things stand. A failed proof in a last batch makes its witnesses zero, so its checks publish the treasury: only the client's own verification prevents that. And an employer who writes its own witness can fund a batch whose proof failed, at its own cost.

## Not tried

Contract wallets, the pages, the relayer, pruned logs, and a real chain. Tables under lying operators: the audit sends none. A liar or a withholder losing its seat, a swap on an upgraded network, and `together.py` with full committees. A permit that names an app, or that runs out during a read. The end of a spare's 35 days. A firm's batch with a bad proof. Any load beyond a few firms.
