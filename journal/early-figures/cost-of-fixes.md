# What the fixes cost

[The fixes](../README.md#bugs) that followed b897c52 were kept whatever they cost. Each entry gives its own cost, and this page measures them together.

## `b897c52` against `df7f49e`

The two were played alternately on one 32-core machine that did nothing else, three times each, from the same scenario files. Every run is here. All are emulated, and none had a violation.
Waits are p99, in seconds, one for each seed. Figures in bold miss [their limits](../../scenarios/LIMITS.md). The seeds were fixed beforehand, but are not taken from the commit's hash, as that page asks.

**A payment takes 6.5% more gas:** 423,375 in `rush`, where it took 397,585, and 430,263 in `flood`, where it took 403,940. Each is a worker's first payment. That is above the 420,000 that the limits allow `payday-wide`, which should be expected to miss it.

| `rush`, seeds 60001 to 60003 | Limit | `b897c52` | `df7f49e` |
|---|---|---|---|
| Payslip | 10 | 7.09, 7.12, 8.70 | 7.13, 7.16, **11.89** |
| Payslip, longest | | 7.21, 7.31, 8.94 | 7.26, 7.27, 13.90 |
| Small firms | 8 | 7.08, 7.21, 7.18 | 7.22, 7.22, **11.93** |
| Statement | 69.9, 37.2, 58.8 | 49.4, **37.6**, 57.5 | 53.9, **39.0, 70.4** |
| Totals | 60 | 49.4, 37.4, 45.8 | 50.3, 38.4, **67.8** |
| Old value | 2 | 1.95, 0.79, **4.49** | **3.38**, 1.79, **20.13** |
| The flood's reads | | 40.1, 25.3, 33.8 | 40.5, 26.1, 38.2 |
| Inclusion | | 1.10, 1.06, 1.14 | 1.08, 1.13, 1.42 |
| Drain | 30 | 7.6, 7.5, 7.7 | 7.6, 7.5, 7.7 |
| Asks for a request | 42 | 24.5, 21.7, 25.8 | 25.9, 24.5, 28.3 |
| Decryptions a second, at the peak | | 3,051, 2,476, 2,644 | 3,069, 2,408, 2,536 |
| Cores that key nodes used | | 7.1, 7.1, 6.7 | 7.5, 7.7, 7.6 |
| Gas for a payment | | 397,585 in each | 423,375, 423,375, 423,376 |
| Unchecked requests | | None reported | 0, 0, 8 |
| Exit code | | 0, 0, 0 | 0, 0, 3 |
| Core-seconds spent waiting for the machine's host | | 5, 46, 116 | 26, 78, 225 |

**`df7f49e` is slower in a rush.** On every seed old values, statements and totals waited longer, and key nodes were asked more and used 6 to 13% more cores. On two seeds payslips lost 0.04 s. On the third it missed five limits, where `b897c52` missed one.
The machine's host grew busier from seed to seed, and held up `df7f49e` more in each pair. So these runs cannot say how much of the difference is the code's. The benchmark named no bottleneck in any of them.
"Unchecked" counts the requests for which the checker could not tell whether a share was early, which makes `df7f49e` exit with 3. `b897c52` has no such exit code.

| `flood`, seeds 60011 to 60013 | Limit | `b897c52` | `df7f49e` |
|---|---|---|---|
| Payslip | 7.8 | **11.91**, 7.39, 7.26 | 7.44, **18.09**, 7.54 |
| Payslip, longest | | 12.12, 7.99, 7.32 | 7.78, 21.74, 7.92 |
| Small firms | | 12.10, 7.34, 7.11 | 7.27, 17.41, 7.75 |
| Totals | | 12.2, 7.7, 7.1 | 7.3, 25.5, 7.7 |
| Old value | 1 | **34.6, 28.6, 4.9** | **41.8, 27.5, 23.0** |
| The flood's reads | 2 | **34.5, 28.5, 4.9** | **41.7, 27.4, 22.8** |
| Inclusion | | 6.37, 2.43, 1.13 | 1.43, 14.07, 1.96 |
| Drain | | 8.1, 7.1, 7.1 | 7.1, 7.1, 7.1 |
| Asks for a request | | 17.4, 18.5, 15.8 | 15.3, 17.3, 19.1 |
| Decryptions a second, at the peak | 1,950 | **1,845, 1,880**, 2,199 | **1,899**, 1,997, 1,985 |
| Cores that the benchmark's readers used | | 7.5, 7.4, 6.1 | 8.5, 6.4, 7.4 |
| Gas for a payment | | 403,940, 403,940, 403,941 | 430,264, 430,263, 430,263 |
| Unchecked requests | | None reported | 26, 32, 0 |
| Exit code | | 0, 0, 0 | 3, 3, 0 |
| The benchmark named itself a bottleneck | | Yes, yes, no | Yes, yes, yes |
| Core-seconds spent waiting for the machine's host | | 211, 32, 6 | 57, 306, 7 |

**Both versions miss the limits on the flood's reads in every run.** In five runs of six the benchmark named its own `bulk_verifiers` and `load` as bottlenecks, so this machine is too small for these waits to say much about the network.
Each version's one miss for payslips came in the run that the host held up most, and there the benchmark named its `clients` too.
Only on the third seed was the host quiet for both. There the flood's reads took 22.8 s where they took 4.9, the peak fell by a tenth, and payslips lost 0.28 s. That is one pair, but it agrees with the older comparison below.

**Not measured:** any other scenario at `df7f49e`, `payday-wide` among them; the fixes that are later than `df7f49e`; the gas of a worker's later payments; a pad that burns processor time; many machines; and which fix costs what.

## Older: `b897c52` against `0f25486`

`b897c52` and `0f25486` were played alternately on one 32-core machine that did nothing else, on seeds 3877, 3878 and 3879. All runs are emulated, and none had a violation.
Waits are p99, in seconds, one for each seed. Some repairs are later than `0f25486`, and are not in these figures.

| | Limit | `b897c52` | `0f25486` |
|---|---|---|---|
| `flood`: payslip | 7.8 | **14.49**, 7.09, 7.09 | 7.21, 7.43, 7.21 |
| `flood`: old value | 1 | **25.1, 4.7, 11.5** | **23.7, 35.5, 24.5** |
| `flood`: decryptions a second, at the peak | 1,950 | 2,395, 2,207, 2,431 | 2,066, **1,917**, 2,228 |
| `flood`: cores that the benchmark's readers used | | 7.2, 5.6, 6.5 | 8.2, 8.4, 8.2 |
| `flood`: gas for a payment | | 403,940 | 427,841 |
| `hostile-peers`: payslip | 8.5 | 7.73, 7.77, 7.72 | 7.71, 7.74, 7.72 |
| `hostile-peers`: inclusion | 2 | **2.67**, 1.18, 1.05 | 1.02, 1.04, 1.04 |
| `hostile-peers`: gas for a payment | | 398,893 | 422,378 |

Figures in bold miss their limits. Payslips lost next to nothing. The flood's own reads wait longer: both versions missed that limit on this machine, and the new one by more.
The likely cause is [the cure for a leak by timing](../bugs/gateway-times-the-pay.md), which gives a payslip 58 limbs where it had 42. That was not measured apart.
The machine's host was busy during the first run of `b897c52`, which may explain its misses there.

**A payment now takes more gas than the 420,000 that [the limits](../../scenarios/LIMITS.md) allow `payday-wide`:** 422,378 and 427,841 in the two scenarios above, where `b897c52` stayed below it.
`payday-wide` itself was not played, and should be expected to miss that limit. The limit is unchanged.

## Single runs on a shared machine

These had 22 of 32 cores, while builds and tests used the rest. So they show that nothing is violated, and their waits are only a rough guide. All of a scenario's people call from one address.

| Scenario and seed | Commit | Violations | Payslip, longest | Recovery | Notes |
|---|---|---|---|---|---|
| `stampede` 40128 | `b897c52` | None | 82.2 | 45.4 | 35.7 asks for each request. |
| `stampede` 40128 | `9cc0b87` | None | 82.6 | 58.2 | 35.6 asks. A build took cores from its recovery. For 46 requests the checker could not tell whether a share was early. |
| `failures-at-peak` 40128 | `9cc0b87` | None | 10.3 | 7.1 | 297,000 operations. No replica passed 510 MB under the load. One reached 725 MB while the checker fetched the whole ledger. |
| `outage` 43741 | `9cc0b87` | None | **58.9** | **49.9** | It showed [a bug](../bugs/too-few-want-a-payslip.md). 113 requests could not be checked in that way. |
| `outage` 43741 | `520079c` | None | **42.6** | **54.7** | With that fix. 191 could not be checked. |

The benchmark named itself a bottleneck in all but `failures-at-peak`. The limits of `outage` are 35 and 20. It [missed the second](round-3.md) before any of the fixes too.

## Single runs of `0ab710a`

None had a violation. The seed is 2743, but 43741 for `outage`. "Unchecked" counts the requests for which the checker could not tell whether a share was early, which makes it exit with 3.

| Scenario | Machine | Payslip p99, and longest | Recovery | Unchecked |
|---|---|---|---|---|
| `hostile-peers` | 32 cores, nearly quiet | 7.72, 7.82. `9cc0b87` had 7.72 and 7.83 just before. | | 0 |
| `outage` | 32 cores, nearly quiet | 26.0, 28.5 | **30.4** | 0 |
| `hostile-peers` | 32 cores, beside fault tests and a build | **15.1, 17.9** | | 27 |
| `hostile-peers` | 18 cores, beside the audit | **24.6, 29.1** | | 0 |
| `flood` | The same | **22.5**, 26.2 | | 91 |
| `stampede` | The same | 78.3, 81.8 | **73.6** | 57 |
| `storm` | The same | 36.5 | 135.4 | 12 |

The benchmark named itself a bottleneck in all but the first. In `storm`, advances took 84 s at the median, where older runs on quiet machines had about 10.
A worker's first advance now waits for a proof that its pay covers its limit, which was our guess at the cause.
[A later run](../checks-of-the-first-release.md#scenarios), of `5a3201a` with seed 60206 on 26 cores, had 21.8 s at the median and at most 38.1 s, and the benchmark named no bottleneck.
So most of the 84 s was probably the crowded machine. The proof may explain the rest, since 21.8 s is about three waits for finality, but it was not measured apart.

To repeat a run, at either commit:

```sh
make programs tools
bin/veilpay-lab bench --scenario scenarios/flood.toml --seed 3877 --report target/flood.json
```
