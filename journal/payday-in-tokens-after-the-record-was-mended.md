# Payday in tokens, after the record was mended

**The question.** Does `payday-local` in tokens still report violations, now that [a read that is given up is played to its end](bugs/given-up-reads-count-as-unanswered.md)? They had shown on too few cores.

**The method.** `45467612` and `1ee0eb25` ran in turn, as release builds, on a virtual machine with 32 AMD EPYC cores that ran nothing else. The seeds follow from the second hash. For too few cores, two runs went at once, each held to 16. The pad waited. Waits are p99, in seconds.

| Cores | Seed | Commit | Violations | Reads given up | Payslip p50 | Payslip | Statement | Totals | Funded | Old value | Drain |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 16 | 7904 | `45467612` | 19 `unanswered` | | 24.4 | 74 | 328 | 275 | 323 | 276 | 223 |
| 16 | 7904 | `1ee0eb25` | None | 70 | 23.5 | 84 | 311 | 265 | 322 | 266 | 204 |
| 16 | 7905 | `45467612` | 37 `unanswered` | | 29.7 | 139 | 318 | 239 | 305 | 279 | 207 |
| 16 | 7905 | `1ee0eb25` | None | 37 | 24.1 | 90 | 323 | 256 | 317 | 270 | 199 |
| 16 | 7906 | `45467612` | 51 `unanswered` | | 20.9 | 76 | 306 | 226 | 304 | 249 | 178 |
| 16 | 7906 | `1ee0eb25` | None | 181 | 22.0 | 57 | 329 | 281 | 335 | 280 | 210 |
| 16 | 7907 | `45467612` | 34 `unanswered` | | 27.3 | 97 | 286 | 243 | 296 | 252 | 181 |
| 16 | 7907 | `1ee0eb25` | None | 126 | 26.0 | 135 | 324 | 247 | 320 | 267 | 206 |
| 32 | 7904 | `1ee0eb25` | None | 4 | 6.9 | 9.8 | 40 | 27 | 88 | 80 | 36 |
| 32 | 7905 | `1ee0eb25` | None | 15 | 7.2 | 16.7 | 103 | 52 | 136 | 113 | 57 |

- **The false violations are gone.** The old commit had some in four runs of four, although every wait ended. The new one had none in six, and every read that was given up got its answer.
- **Not everything could be checked.** In each run on 16 cores, 6,000 to 15,000 requests were stamped too late to show whether a share left early, and so were 350 in the second run on 32. Those of the new commit ended with code 3.
- **No run held the scenario's limits,** and each named the benchmark as a bottleneck. On 16 cores the two commits' waits overlap.
- **The runs on 32 cores are far slower than [one without tokens](../results/567860a9/payday-local.json),** and why is not known. The host held the cores back for 407 s in all, and set-up took twice as long, so the machine may be slower. The old commit was not run on 32 cores, so a regression is not ruled out.
- A follower received 2,440 to 2,600 bytes for each payment, and checkpoints lagged by at most 58 blocks on 16 cores and 14 on 32.

Seed 7906 ran later on another machine with 32 cores, on the code of `754cc489`, once and without the old commit beside it. It had no violation, ended with code 3, and named the benchmark as a bottleneck.
Payslips took 8.7 s, statements 9.5, totals 9.4, fundings 58, old values 8.2 and the drain 36. So it too missed its limits.

On that code, `payroll-under-faults 4171 --token` kept all 15 of its checks, with three replicas and witnesses.
